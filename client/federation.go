package client

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
)

// FederationRule lets the holder of a matching JWT obtain tokens of Account at POST /oauth2/token. Only operators manage rules.
type FederationRule struct {
	Name, Account string
	// The JWT's iss and sub must equal Issuer and Subject, and its aud must contain Audience.
	Issuer, Audience, Subject string
	// Claims has further required values, by top-level name or by a JSON Pointer such as "/kubernetes.io/namespace".
	Claims map[string]string
	// MaxTTL is the lifetime of the tokens, unless a request asks for less. Zero selects one hour.
	MaxTTL time.Duration
	// CACertificates, in PEM, verify the issuer's HTTPS servers. With JWKS instead, the issuer is never contacted.
	CACertificates, JWKS string
	// Scopes and TokenAudiences limit those of the tokens, unless they are nil.
	Scopes, TokenAudiences []string

	// The remaining fields are set in listings. ID is the ParentID of the rule's tokens.
	ID         string
	State      RecordState
	CreateTime time.Time
}

// CreateFederationRule returns the rule's ID as TokenID. If an identical rule exists, it returns that one. It retries, and
// reports its outcome, as Write does.
func (c *Client) CreateFederationRule(ctx context.Context, rule FederationRule, options ...WriteOption) (WriteResult, error) {
	if rule.MaxTTL != 0 && (rule.MaxTTL < time.Second || rule.MaxTTL/time.Second > math.MaxUint32) {
		return WriteResult{}, newError(ReasonInvalidArgument, "max_ttl=%s, expected 1 to %d seconds", rule.MaxTTL, uint32(math.MaxUint32))
	}
	if err := validateTokenScopes(rule.Scopes); err != nil {
		return WriteResult{}, err
	}
	request := &tessalyv1.CreateFederationRuleRequest{
		Account: rule.Account, Scopes: rule.Scopes, TokenAudiences: rule.TokenAudiences,
		Rule: &tessalyv1.FederationRule{
			Name: rule.Name, Issuer: rule.Issuer, Audience: rule.Audience, Subject: rule.Subject,
			MaxTtlSeconds: uint32(rule.MaxTTL / time.Second), CaCertificates: rule.CACertificates, Jwks: rule.JWKS,
		},
	}
	for _, name := range slices.Sorted(maps.Keys(rule.Claims)) {
		request.Rule.Claims = append(request.Rule.Claims, &tessalyv1.ClaimCondition{Name: name, Value: rule.Claims[name]})
	}
	return c.writeRule(ctx, options, registry.BuildRuleCreation(request),
		func(ctx context.Context, service tessalyv1.RegistryServiceClient, requestID string) (*tessalyv1.WriteResult, error) {
			request.RequestId = requestID
			return service.CreateFederationRule(ctx, request)
		})
}

// RevokeFederationRule permanently revokes a rule and every token that was obtained with it. It retries, and reports its
// outcome, as Write does.
func (c *Client) RevokeFederationRule(ctx context.Context, name string, options ...WriteOption) (WriteResult, error) {
	request := &tessalyv1.RevokeFederationRuleRequest{Name: name}
	return c.writeRule(ctx, options, registry.BuildRuleRevocation(request),
		func(ctx context.Context, service tessalyv1.RegistryServiceClient, requestID string) (*tessalyv1.WriteResult, error) {
			request.RequestId = requestID
			return service.RevokeFederationRule(ctx, request)
		})
}

// writeRule is Write for a call of its own, which operation identifies.
func (c *Client) writeRule(
	ctx context.Context, options []WriteOption, operation *tessalyv1.Operation,
	call func(ctx context.Context, service tessalyv1.RegistryServiceClient, requestID string) (*tessalyv1.WriteResult, error),
) (WriteResult, error) {
	identity, failure := c.identifyWrite(options, false, operation)
	if failure != nil {
		return WriteResult{}, failure
	}
	defer c.finishWrite(identity)
	var state writeState
	result, err := c.commitOperation(ctx, identity, operation, &state, func(ctx context.Context, connection *attempt) (*tessalyv1.WriteResult, error) {
		return call(c.attachAttemptTime(ctx), tessalyv1.NewRegistryServiceClient(connection), identity.requestID)
	})
	result.TokenID = state.committed.GetTokenId()
	return result, err
}

// ListFederationRules iterates, as ListAccounts does, over the rules that have not been revoked by name or ID.
func (c *Client) ListFederationRules(ctx context.Context) iter.Seq2[FederationRule, error] {
	return iteratePages(convertRule, func(pageToken string) ([]*tessalyv1.FederationRuleRecord, string, error) {
		request := &tessalyv1.ListFederationRulesRequest{PageSize: listPageSize, PageToken: pageToken}
		page, err := tessalyv1.NewRegistryServiceClient(c.Connection()).ListFederationRules(ctx, request)
		return page.GetRules(), page.GetNextPageToken(), err
	})
}

func convertRule(record *tessalyv1.FederationRuleRecord) FederationRule {
	rule, claims := record.GetRule(), make(map[string]string)
	for _, claim := range rule.GetClaims() {
		claims[claim.GetName()] = claim.GetValue()
	}
	return FederationRule{
		Name: rule.GetName(), Account: record.GetAccount(), Issuer: rule.GetIssuer(), Audience: rule.GetAudience(), Subject: rule.GetSubject(),
		Claims: claims, MaxTTL: time.Duration(rule.GetMaxTtlSeconds()) * time.Second, CACertificates: rule.GetCaCertificates(),
		JWKS: rule.GetJwks(), Scopes: record.GetScopes(), TokenAudiences: record.GetTokenAudiences(),
		ID: record.GetRuleId(), State: record.GetState(), CreateTime: convertTime(record.GetCreateTime()),
	}
}
