package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/validity"
	"github.com/tessaly/registry/internal/gateway/index"
)

const (
	maxAssertionBytes = 16 << 10
	// maxIssuerClockLead applies to nbf and iat. exp has no tolerance.
	maxIssuerClockLead = time.Minute
)

// SignatureAlgorithms lists the accepted algorithms of a JWT, all of which are asymmetric.
var SignatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA, algorithmEd25519,
}

var pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

// assertion is a JWT whose signature has not been verified.
type assertion struct {
	signed    *jose.JSONWebSignature
	claims    jwt.Claims
	allClaims map[string]any
	identity  index.Identity
}

func parseAssertion(text string, now time.Time) (parsed *assertion, err error) {
	if len(text) > maxAssertionBytes {
		return nil, fmt.Errorf("the JWT has %d bytes, expected at most %d", len(text), maxAssertionBytes)
	}
	parsed = new(assertion)
	if parsed.signed, err = jose.ParseSignedCompact(text, SignatureAlgorithms); err != nil {
		return nil, fmt.Errorf("the JWT is malformed, or its algorithm is not one of %v", SignatureAlgorithms)
	}
	payload, claims := parsed.signed.UnsafePayloadWithoutVerification(), &parsed.claims
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	// Unlike encoding/json, josejson does not take a claim "SUB" for "sub".
	switch err := cmp.Or(josejson.Unmarshal(payload, claims), decoder.Decode(&parsed.allClaims)); {
	case err != nil:
		return nil, fmt.Errorf("the JWT's claims are malformed: %w", err)
	case !claims.Expiry.Time().After(now):
		return nil, fmt.Errorf("the JWT has expired, expected an exp after %d", now.Unix())
	case claims.NotBefore.Time().Sub(now) > maxIssuerClockLead || claims.IssuedAt.Time().Sub(now) > maxIssuerClockLead:
		return nil, fmt.Errorf("the JWT is not valid yet, expected nbf and iat of at most %d", now.Add(maxIssuerClockLead).Unix())
	}
	parsed.identity = index.ComputeIdentity(claims.Issuer, claims.Subject)
	return parsed, nil
}

func (a *assertion) matchesRule(rule *tessalyv1.FederationRule) bool {
	return a.claims.Issuer == rule.GetIssuer() && a.claims.Subject == rule.GetSubject() && a.claims.Audience.Contains(rule.GetAudience()) &&
		!slices.ContainsFunc(rule.GetClaims(), func(condition *tessalyv1.ClaimCondition) bool {
			return !containsValue(a.findClaim(condition.GetName()), condition.GetValue())
		})
}

// findClaim takes a top-level name or a JSON Pointer through objects, and returns nil for an absent claim.
func (a *assertion) findClaim(name string) any {
	path, isPointer := strings.CutPrefix(name, "/")
	if !isPointer {
		return a.allClaims[name]
	}
	claim := any(a.allClaims)
	for segment := range strings.SplitSeq(path, "/") {
		object, _ := claim.(map[string]any)
		claim = object[pointerUnescaper.Replace(segment)]
	}
	return claim
}

func containsValue(claim any, expected string) bool {
	switch claim := claim.(type) {
	case string, bool, json.Number:
		return fmt.Sprint(claim) == expected
	case []any:
		return slices.ContainsFunc(claim, func(element any) bool { return containsValue(element, expected) })
	default:
		return false
	}
}

// matchRules returns the usable rules that accept the request's JWT, which are of one account. It fails if there is none. With
// errKeysUnavailable it also returns the matches, to which a rule without keys might belong.
func (s *Service) matchRules(ctx context.Context, request *tokenRequest) (matches []credential, err error) {
	now := s.state.ReadTime()
	parsed, err := parseAssertion(request.assertion, now)
	if err != nil {
		return nil, newError(request.assertionErrorCode, "%v", err)
	}
	var candidates []*ruleCandidate
	for _, found := range s.state.FindRules(parsed.identity) {
		if validity.FindInvalidReason(&found.Facts, now.UnixNano()) != 0 || cmp.Or(request.clientID, found.Account) != found.Account {
			continue
		}
		if rule := decodeRule(&found, now).GetRule(); parsed.matchesRule(rule) {
			candidates = append(candidates, &ruleCandidate{id: found.ID, account: found.Account, rule: rule})
		}
	}
	failure, account := s.verifySignatures(ctx, parsed, candidates), ""
	for _, candidate := range candidates {
		if !candidate.isVerified {
			continue
		}
		if account = cmp.Or(account, candidate.account); account != candidate.account {
			return nil, newError(codeInvalidRequest, "the JWT matches rules of accounts %q and %q; set client_id", account, candidate.account)
		}
		matches = append(matches, credential{
			id: candidate.id, kind: validity.KindFederationRule, principalName: registry.FormatFederationPrincipal(candidate.rule),
			maxLifetime: time.Duration(candidate.rule.GetMaxTtlSeconds()) * time.Second, refusal: errCredentialChanged,
			expireTime: slices.MinFunc([]time.Time{parsed.claims.Expiry.Time(), candidate.keys.ExpireTime}, time.Time.Compare),
		})
	}
	if len(matches) == 0 {
		return nil, cmp.Or(failure, newError(request.assertionErrorCode,
			"no federation rule of an active account accepts the signature and the claims of the JWT with iss=%.200q, sub=%.200q and aud=%.200q",
			parsed.claims.Issuer, parsed.claims.Subject, strings.Join(parsed.claims.Audience, " ")))
	}
	// Every gateway prefers the same rule.
	slices.SortFunc(matches, func(left, right credential) int { return strings.Compare(left.principalName, right.principalName) })
	return matches, failure
}
