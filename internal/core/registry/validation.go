package registry

import (
	"slices"
	"strings"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// minSecretLength is the number of token characters after token.Prefix from which text counts as a
// secret. It is well below a token's length, so that a truncated token counts too.
const minSecretLength = 32

// alphabet is a set of allowed bytes with its description for error messages.
type alphabet struct {
	description string
	contains    func(character byte) bool
}

var (
	nameAlphabet = alphabet{"a letter, a digit or one of / - _ . : @ + =", func(c byte) bool {
		return isAlphanumeric(c) || strings.IndexByte("/-_.:@+=", c) >= 0
	}}
	// labelAlphabet is that of an OAuth 2.0 scope (RFC 6749 section 3.3).
	labelAlphabet = alphabet{"printable ASCII except space, quotation mark and backslash", func(c byte) bool {
		return '!' <= c && c <= '~' && c != '"' && c != '\\'
	}}
	boundAlphabet = alphabet{"any byte except zero", func(c byte) bool { return c != 0 }}
)

func isAlphanumeric(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

// validateText checks length and alphabet. It rejects text that may hold a token secret, so validated
// text is safe to store and to quote in an error.
func validateText(field, text string, maxLength int, allowed alphabet) error {
	if len(text) == 0 || len(text) > maxLength {
		return newArgumentError("%s: length=%d, expected 1 to %d bytes", field, len(text), maxLength)
	}
	if mayContainSecret(text) {
		return newArgumentError("%s: the value contains a token secret", field)
	}
	for index := range len(text) {
		if !allowed.contains(text[index]) {
			return newArgumentError("%s=%q: character %q at index %d, expected %s", field, text, text[index:index+1], index, allowed.description)
		}
	}
	return nil
}

func mayContainSecret(text string) bool {
	for {
		_, rest, found := strings.Cut(text, token.Prefix)
		if !found {
			return false
		}
		if len(rest)-len(strings.TrimLeft(rest, "abcdefghijklmnopqrstuvwxyz234567")) >= minSecretLength {
			return true
		}
		text = rest
	}
}

// ValidateName checks an account name: segments separated by slashes, none empty, "." or "..".
func ValidateName(name string) error {
	if err := validateText("account name", name, MaxNameLength, nameAlphabet); err != nil {
		return err
	}
	for segment := range strings.SplitSeq(name, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return newArgumentError("account name=%q: segment=%q is not allowed, expected a name such as \"payments/prod/ledger\"", name, segment)
		}
	}
	return nil
}

// ValidatePrefix checks a non-empty prefix of account names. It may end anywhere inside a segment.
func ValidatePrefix(prefix string) error {
	return validateText("prefix", prefix, MaxNameLength, nameAlphabet)
}

// ValidatePrefixFilter also rejects a prefix that no valid name has, such as "/payments", because it would silently select nothing.
func ValidatePrefixFilter(prefix string) error {
	if err := ValidatePrefix(prefix); err != nil {
		return err
	}
	if end := strings.LastIndexByte(prefix, '/'); end >= 0 && ValidateName(prefix[:end]) != nil {
		return newArgumentError(`prefix=%q has an empty, "." or ".." segment, expected one such as "payments/prod/"`, prefix)
	}
	return nil
}

// ValidateRequestID checks a request ID, which may be empty.
func ValidateRequestID(requestID string) error {
	if requestID == "" {
		return nil
	}
	return validateText("request_id", requestID, MaxRequestIDLength, labelAlphabet)
}

// ValidateScope checks a scope. A reserved one must name a permission, and may add a prefix.
func ValidateScope(scope string) error {
	if err := validateText("scope", scope, MaxScopeLength, labelAlphabet); err != nil || !validity.IsReservedScope(scope) {
		return err
	}
	permission, prefix, ok := parseReservedScope(scope)
	if !ok {
		return newArgumentError("scope=%q: expected one of %s, optionally followed by :PREFIX", scope, strings.Join(permissionScopes[:], ", "))
	}
	if permission == PermissionGrant && validity.IsReservedScope(prefix) {
		return newArgumentError("scope=%q: expected a prefix of application scopes, because only an operator grants reserved ones", scope)
	}
	if prefix == "" || permission == PermissionGrant {
		return nil
	}
	return ValidatePrefix(prefix)
}

// ParseTokenID parses the ID in the named request field. Its error never contains the text.
func ParseTokenID(field, text string) (token.ID, error) {
	id, err := token.ParseID(text)
	if err != nil {
		return token.ID{}, newArgumentError("%s: %w", field, err)
	}
	return id, nil
}

// ResolvePageSize returns the number of records on a page of a listing.
func ResolvePageSize(pageSize int32) (uint32, error) {
	switch {
	case pageSize < 0:
		return 0, newArgumentError("page_size=%d, expected 0 or more", pageSize)
	case pageSize == 0:
		return DefaultPageSize, nil
	default:
		return uint32(min(pageSize, MaxPageSize)), nil
	}
}

func normalizeScopes(scopes *[]string) error {
	return normalizeSet("scopes", scopes, MaxScopeCount, ValidateScope)
}

func normalizeAudiences(audiences *[]string) error {
	return normalizeSet("audiences", audiences, MaxAudienceCount, func(audience string) error {
		return validateText("audience", audience, MaxAudienceLength, labelAlphabet)
	})
}

// normalizeSet validates values and replaces them with a sorted copy without duplicates.
func normalizeSet(field string, values *[]string, maxCount int, validate func(string) error) error {
	if len(*values) > maxCount {
		return newArgumentError("%s: count=%d, expected at most %d", field, len(*values), maxCount)
	}
	for _, value := range *values {
		if err := validate(value); err != nil {
			return err
		}
	}
	if len(*values) > 1 {
		*values = slices.Compact(slices.Sorted(slices.Values(*values)))
	}
	return nil
}
