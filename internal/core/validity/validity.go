// Package validity has the rule that decides whether a token is valid. The stores apply it to their rows, and the
// gateways to their index.
package validity

import (
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/token"
)

// ReservedScopePrefix starts every scope that grants access to the registry itself.
const ReservedScopePrefix = "tessaly:"

// IsReservedScope reports whether scope grants access to the registry itself.
func IsReservedScope(scope string) bool { return strings.HasPrefix(scope, ReservedScopePrefix) }

// ImportedSequence is the created sequence of every imported token. Its secret is older than the registry, so every
// revocation of its account's name or of a prefix covers it, whenever that was committed.
const ImportedSequence = 1

// Kind says what the row of a token stands for.
type Kind uint8

// A check accepts only KindAccessToken. The other kinds are parents of such tokens.
const (
	KindAccessToken Kind = iota
	KindClientSecret
	KindFederationRule
)

// MaxAncestorCount allows a token that was obtained with a client secret or a federation rule to be exchanged once.
const MaxAncestorCount = 2

// AccountFacts is the state that decides whether one account UID is usable.
type AccountFacts struct {
	// Exists is true if the account row of the name has this UID.
	Exists          bool
	Disabled        bool
	CreatedSequence uint64
	// RevokedThrough is the sequence of the name's account revocation, or zero.
	RevokedThrough uint64
}

// IsRevoked reports whether a revocation covers the existing account.
func (f AccountFacts) IsRevoked() bool { return f.Exists && f.CreatedSequence <= f.RevokedThrough }

// TokenFacts is the state that decides whether a token is valid, all read at one sequence.
type TokenFacts struct {
	Expiry    token.Expiry
	Watermark token.Expiry
	// QuarantinedThrough is the result of registry.GetQuarantinedThrough for the shard.
	QuarantinedThrough uint64
	// MayLackRows is true if the facts are from an index that may have evicted the token's row or its revocation as expired.
	MayLackRows bool
	// Exists is true if the token row exists. Otherwise the fields after Revoked are ignored.
	Exists bool
	// Revoked is true if a revocation names the token's ID.
	Revoked bool
	Kind    Kind
	// AncestorRevoked and AncestorDeleted are set by AddAncestor.
	AncestorRevoked, AncestorDeleted bool
	// CreatedSequence is the result of logentry.TokenRow.GetValiditySequence.
	CreatedSequence uint64
	// RevokedThrough is the highest sequence among the token revocations of the account's name and of
	// its prefixes, or zero.
	RevokedThrough uint64
	Account        AccountFacts
}

// AddAncestor takes the facts of an ancestor's ID. All its other facts follow from the token's own: it has the same
// account, expires no earlier, and is not older than CreatedSequence.
func (f *TokenFacts) AddAncestor(exists, isRevoked bool) {
	f.AncestorDeleted, f.AncestorRevoked = f.AncestorDeleted || !exists, f.AncestorRevoked || isRevoked
}

// SetRevokedThrough combines the revocation of an account's tokens with those of its name's prefixes. prefixLengths
// has the length of every revoked prefix, and getPrefixSequence returns zero for a prefix that is not revoked.
func (f *TokenFacts) SetRevokedThrough(nameSequence uint64, nameLength int, prefixLengths []uint32, getPrefixSequence func(length uint32) uint64) {
	f.RevokedThrough = nameSequence
	for _, length := range prefixLengths {
		if int(length) <= nameLength {
			f.RevokedThrough = max(f.RevokedThrough, getPrefixSequence(length))
		}
	}
}

// Decide returns the result of a check, which is that of DecideRecord except that only an access token is valid.
func Decide(facts *TokenFacts, now int64) (tessalyv1.CheckResult, tessalyv1.InvalidReason) {
	result, reason := DecideRecord(facts, now)
	if result == tessalyv1.CheckResult_CHECK_RESULT_VALID && facts.Kind != KindAccessToken {
		return tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_CLIENT_SECRET
	}
	return result, reason
}

// DecideRecord applies the validity rule at time now, in Unix nanoseconds: the records allow the token and
// no revocation matches. Expiry is tested first, so that the sweep changes no answer.
//
// In a quarantined shard the result is unavailable for every unexpired token that is not known to be
// newer than the recovery, because its revocation, or its issuance, may have been lost. Nor is a newer token of an older
// account valid: the account's disable, or the revocation of an ID whose issuance was then repeated, may have been lost.
func DecideRecord(facts *TokenFacts, now int64) (tessalyv1.CheckResult, tessalyv1.InvalidReason) {
	reason := FindInvalidReason(facts, now)
	switch {
	case facts.MayLackRows && reason != tessalyv1.InvalidReason_INVALID_REASON_EXPIRED:
		return tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED
	case facts.QuarantinedThrough != 0 && reason != tessalyv1.InvalidReason_INVALID_REASON_EXPIRED &&
		(!facts.Exists || facts.CreatedSequence <= facts.QuarantinedThrough):
		return tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED
	case reason == tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED:
		if facts.QuarantinedThrough != 0 && facts.Account.CreatedSequence <= facts.QuarantinedThrough {
			return tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, reason
		}
		return tessalyv1.CheckResult_CHECK_RESULT_VALID, reason
	default:
		return tessalyv1.CheckResult_CHECK_RESULT_INVALID, reason
	}
}

// DecideBetween is Decide for a time that is only known to lie between earliest and latest. The result is unavailable
// if it depends on which it is.
func DecideBetween(facts *TokenFacts, earliest, latest int64) (tessalyv1.CheckResult, tessalyv1.InvalidReason) {
	result, reason := Decide(facts, earliest)
	if result == tessalyv1.CheckResult_CHECK_RESULT_VALID && facts.IsExpired(latest) {
		result = tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE
	}
	return result, reason
}

// IsExpired reports whether the token has expired at time now, in Unix nanoseconds, or by the watermark.
func (f *TokenFacts) IsExpired(now int64) bool {
	return f.Expiry <= f.Watermark || int64(f.Expiry)*1e9 <= now
}

// PrecedesQuarantine reports whether the token or its account may be older than a recovery that has not been accepted.
func (f *TokenFacts) PrecedesQuarantine() bool {
	return f.QuarantinedThrough != 0 && (!f.Exists || min(f.CreatedSequence, f.Account.CreatedSequence) <= f.QuarantinedThrough)
}

// MayBeImported is false if the token exists and is a native one.
func (f *TokenFacts) MayBeImported() bool { return !f.Exists || f.CreatedSequence == ImportedSequence }

// IsRevoked reports whether any revocation covers the existing token, which is then never valid again.
func (f *TokenFacts) IsRevoked() bool {
	// A token is newer than its account, so an account revocation that is newer than the token covers it even if
	// the account row is gone.
	if f.Revoked || f.AncestorRevoked || f.CreatedSequence <= f.Account.RevokedThrough || f.Account.IsRevoked() {
		return true
	}
	// A rule has no secret that could leak, and lets its workload replace the revoked tokens.
	return f.CreatedSequence <= f.RevokedThrough && f.Kind != KindFederationRule
}

// FindInvalidReason returns why the rows make the token invalid, or the unspecified reason if they do not.
func FindInvalidReason(facts *TokenFacts, now int64) tessalyv1.InvalidReason {
	switch {
	case facts.IsExpired(now):
		return tessalyv1.InvalidReason_INVALID_REASON_EXPIRED
	case facts.Revoked:
		return tessalyv1.InvalidReason_INVALID_REASON_REVOKED
	case !facts.Exists:
		return tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN
	case facts.IsRevoked():
		return tessalyv1.InvalidReason_INVALID_REASON_REVOKED
	case facts.AncestorDeleted:
		return tessalyv1.InvalidReason_INVALID_REASON_UNKNOWN
	case !facts.Account.Exists:
		return tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DELETED
	case facts.Account.Disabled:
		return tessalyv1.InvalidReason_INVALID_REASON_ACCOUNT_DISABLED
	default:
		return tessalyv1.InvalidReason_INVALID_REASON_UNSPECIFIED
	}
}

// ComputeEffectiveScopes returns the scopes that a valid token grants: those of the account that the
// token names or, if it names none, all but the reserved ones. The arguments are sorted. The result may
// alias either, so the common cases allocate nothing.
func ComputeEffectiveScopes(accountScopes, tokenScopes []string) []string {
	scopes, isExcluded := accountScopes, IsReservedScope
	if len(tokenScopes) > 0 {
		scopes = tokenScopes
		isExcluded = func(scope string) bool {
			_, found := slices.BinarySearch(accountScopes, scope)
			return !found
		}
	}
	if !slices.ContainsFunc(scopes, isExcluded) {
		return scopes
	}
	return slices.DeleteFunc(slices.Clone(scopes), isExcluded)
}
