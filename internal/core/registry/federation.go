package registry

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

// The limits of a federation rule.
const (
	MaxRuleNameLength = 128
	MaxClaimLength    = 1024
	MaxClaimCount     = 16
	// MaxRuleKeyBytes bounds a rule's key set or certificates.
	MaxRuleKeyBytes = 32 << 10
)

const federationPrincipalKind = "federation"

var (
	ruleNameAlphabet = alphabet{"a letter, a digit or one of / - _ .", func(c byte) bool {
		return isAlphanumeric(c) || strings.IndexByte("/-_.", c) >= 0
	}}
	claimAlphabet = alphabet{"no control character", func(c byte) bool { return c >= ' ' && c != 0x7f }}
)

// ValidateRuleName checks the name of a federation rule.
func ValidateRuleName(name string) error {
	return validateText("rule name", name, MaxRuleNameLength, ruleNameAlphabet)
}

// NormalizeFederationRule checks a rule, apart from the content of its keys and certificates, and sets its defaults.
func NormalizeFederationRule(rule *tessalyv1.FederationRule) error {
	validateClaim := func(field, text string) error { return validateText(field, text, MaxClaimLength, claimAlphabet) }
	err := cmp.Or(ValidateRuleName(rule.GetName()), validateClaim("issuer", rule.GetIssuer()),
		validateClaim("audience", rule.GetAudience()), validateClaim("subject", rule.GetSubject()))
	switch keyBytes := len(rule.GetJwks()) + len(rule.GetCaCertificates()); {
	case err != nil:
		return err
	case len(rule.GetClaims()) > MaxClaimCount:
		return newArgumentError("claims: count=%d, expected at most %d", len(rule.GetClaims()), MaxClaimCount)
	case rule.GetJwks() != "" && rule.GetCaCertificates() != "":
		return newArgumentError("jwks and ca_certificates are both set, expected at most one")
	case keyBytes > MaxRuleKeyBytes:
		return newArgumentError("jwks or ca_certificates: size=%d bytes, expected at most %d", keyBytes, MaxRuleKeyBytes)
	}
	for _, claim := range rule.GetClaims() {
		err = cmp.Or(err, validateClaim("claim name", claim.GetName()), validateClaim("claim value", claim.GetValue()))
	}
	rule.MaxTtlSeconds = cmp.Or(rule.GetMaxTtlSeconds(), uint32(DefaultTokenLifetime/time.Second))
	return err
}

// NormalizeTokenLists validates and sorts the scopes and audiences of a new token or rule.
func NormalizeTokenLists(scopes, audiences *[]string) (scopeErr, audienceErr error) {
	return normalizeScopes(scopes), normalizeAudiences(audiences)
}

// prepareFederationRule gives a rule an ID that never expires, and whose secret nobody has.
func prepareFederationRule(request *tessalyv1.IssueTokenRequest, slot token.Slot) error {
	if request.GetTokenId() != "" || request.GetTtl() != nil || request.GetClientSecret() || len(request.GetDocument()) > 0 {
		return newArgumentError("federation_rule is set, expected none of token_id, ttl, client_secret and document with it")
	}
	_, id := token.Generate(slot, token.NoExpiry)
	// As after prepareNewToken, a ttl marks an ID that the server generated.
	request.TokenId, request.Ttl = id.String(), new(durationpb.Duration)
	return NormalizeFederationRule(request.GetFederationRule())
}

// IsFederationRuleRow is logentry.TokenRow.IsFederationRule for an encoded row. It decodes few rows of other tokens.
func IsFederationRuleRow(id token.ID, value []byte) bool {
	var row logentry.TokenRow
	return id.Expiry() == token.NoExpiry && row.UnmarshalVTUnsafe(value) == nil && row.IsFederationRule()
}

func (e *evaluator) checkRuleRevoker(id token.ID) error {
	if id.Expiry() != token.NoExpiry {
		return nil
	}
	if record := e.getTokenRecord(id); record != nil && record.row.IsFederationRule() {
		return e.access.RequireOperator("revoke a federation rule")
	}
	return nil
}

// FormatFederationPrincipal returns the name under which the history lists a rule's issuances. The subject is
// percent-encoded where ValidatePrincipalName requires that, and truncated at MaxPrincipalLength.
func FormatFederationPrincipal(rule *tessalyv1.FederationRule) string {
	name := []byte(federationPrincipalKind + ":" + rule.GetName() + ":")
	for _, character := range []byte(rule.GetSubject()) {
		if labelAlphabet.contains(character) && character != ',' && character != '%' {
			name = append(name, character)
		} else {
			name = fmt.Appendf(name, "%%%02X", character)
		}
	}
	return string(name[:min(len(name), MaxPrincipalLength)])
}
