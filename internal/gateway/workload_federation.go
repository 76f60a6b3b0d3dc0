package gateway

import (
	"context"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/gateway/workload"
	"github.com/tessaly/registry/internal/gateway/write"
)

func (g *Gateway) authenticateRuleManager(ctx context.Context) error {
	principal, err := g.Authenticate(ctx)
	if err != nil {
		return err
	}
	access := registry.NewAccess(principal)
	return g.metrics.denials.recordError(principal.GetName(), access.RequireOperator("manage federation rules"))
}

func (s registryService) ExchangeAssertion(
	ctx context.Context, request *tessalyv1.ExchangeAssertionRequest,
) (*tessalyv1.ExchangeAssertionResponse, error) {
	if _, err := s.gateway.Authenticate(ctx); err != nil {
		return nil, err
	}
	return s.gateway.workloads.ExchangeAssertion(ctx, request)
}

// beginRuleWrite dates the call before it reads the index.
func (s registryService) beginRuleWrite(ctx context.Context) (*write.Request, error) {
	begun, err := s.beginWrite(ctx)
	if err != nil {
		return nil, err
	}
	return begun, s.gateway.authenticateRuleManager(ctx)
}

func (s registryService) CreateFederationRule(ctx context.Context, request *tessalyv1.CreateFederationRuleRequest) (*tessalyv1.WriteResult, error) {
	begun, err := s.beginRuleWrite(ctx)
	if err != nil {
		return nil, err
	}
	return s.gateway.workloads.CreateRule(ctx, begun, request)
}

func (s registryService) RevokeFederationRule(ctx context.Context, request *tessalyv1.RevokeFederationRuleRequest) (*tessalyv1.WriteResult, error) {
	begun, err := s.beginRuleWrite(ctx)
	if err != nil {
		return nil, err
	}
	return s.gateway.workloads.RevokeRule(ctx, begun, request)
}

func (s registryService) ListFederationRules(
	ctx context.Context, request *tessalyv1.ListFederationRulesRequest,
) (*tessalyv1.ListFederationRulesResponse, error) {
	if err := s.gateway.authenticateRuleManager(ctx); err != nil {
		return nil, err
	}
	listing, err := s.gateway.beginListing("federation rules", request.GetPageSize(), request.GetPageToken())
	if err != nil {
		return nil, err
	}
	rules, err := s.gateway.workloads.ListRules(ctx)
	if err != nil {
		return nil, err
	}
	rules = slices.DeleteFunc(rules, func(rule *tessalyv1.FederationRuleRecord) bool { return workload.FormatRuleKey(rule) <= listing.after })
	count := countFittingMessages(rules[:min(len(rules), int(listing.pageSize))], registry.MaxPageBytes)
	response := &tessalyv1.ListFederationRulesResponse{Rules: rules[:count]}
	if count < len(rules) {
		response.NextPageToken = listing.encodePageToken(workload.FormatRuleKey(rules[count-1]))
	}
	return response, nil
}
