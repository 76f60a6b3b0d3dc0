package workload

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/workload/issuerkeys"
	"github.com/tessaly/registry/internal/gateway/write"
)

// decodeRule returns a record whose strings alias the rule's row.
func decodeRule(rule *index.Rule, now time.Time) *tessalyv1.FederationRuleRecord {
	row, definition := new(logentry.TokenRow), new(tessalyv1.FederationRule)
	_ = row.UnmarshalVTUnsafe(rule.Row) // The index has decoded both before.
	_ = definition.UnmarshalVTUnsafe(row.GetFederationRule())
	return &tessalyv1.FederationRuleRecord{
		RuleId: rule.ID.String(), Account: rule.Account, AccountUid: rule.AccountUID, Rule: definition,
		Scopes: row.GetScopes(), TokenAudiences: row.GetAudiences(),
		State: registry.ComputeRecordState(&rule.Facts, now.UnixNano()), CreateTime: timestamppb.New(time.Unix(0, row.GetCreateTime())),
	}
}

func getKeySource(rule *tessalyv1.FederationRule) issuerkeys.Source {
	return issuerkeys.Source{Issuer: rule.GetIssuer(), CACertificates: rule.GetCaCertificates(), JWKS: rule.GetJwks()}
}

// Run fetches the keys of all rules until ctx ends, so that a gateway has them before an issuer's outage.
func (s *Service) Run(ctx context.Context) {
	for ticks := time.Tick(issuerkeys.RefreshPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			ruleIDs := make(map[issuerkeys.Source][]token.ID)
			for _, rule := range s.state.ListRules() {
				if !rule.Facts.IsRevoked() {
					source := getKeySource(decodeRule(&rule, now).GetRule())
					ruleIDs[source] = append(ruleIDs[source], rule.ID)
				}
			}
			s.keys.Refresh(ruleIDs)
		}
	}
}

// FormatRuleKey returns the value by which ListRules sorts.
func FormatRuleKey(record *tessalyv1.FederationRuleRecord) string {
	return record.GetRule().GetName() + " " + record.GetRuleId()
}

// ListRules returns the rules whose IDs are not revoked.
func (s *Service) ListRules(ctx context.Context) (records []*tessalyv1.FederationRuleRecord, err error) {
	proof := s.state.Synchronize(ctx, AllShards)
	rules, now := s.state.ListRules(), s.state.ReadTime()
	if err := proof(AllShards); err != nil {
		return nil, err
	}
	for _, rule := range rules {
		if !rule.Facts.Revoked {
			records = append(records, decodeRule(&rule, now))
		}
	}
	slices.SortFunc(records, func(left, right *tessalyv1.FederationRuleRecord) int {
		return strings.Compare(FormatRuleKey(left), FormatRuleKey(right))
	})
	return records, nil
}

// CreateRule serves an operator's call.
func (s *Service) CreateRule(ctx context.Context, begun *write.Request, request *tessalyv1.CreateFederationRuleRequest) (*tessalyv1.WriteResult, error) {
	rule := request.GetRule()
	scopeErr, audienceErr := registry.NormalizeTokenLists(&request.Scopes, &request.TokenAudiences)
	if err := cmp.Or(registry.NormalizeFederationRule(rule), getKeySource(rule).Validate(), scopeErr, audienceErr); err != nil {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%v", err)
	}
	return begun.CreateRule(ctx, request, func() (*tessalyv1.FederationRuleRecord, bool, error) {
		records, err := s.ListRules(ctx)
		for _, record := range records {
			if record.GetRule().GetName() == rule.GetName() {
				return record, isSameRule(record, request), nil
			}
		}
		return nil, false, err
	})
}

func isSameRule(record *tessalyv1.FederationRuleRecord, request *tessalyv1.CreateFederationRuleRequest) bool {
	return record.GetState() == tessalyv1.RecordState_RECORD_STATE_ACTIVE && record.GetAccount() == request.GetAccount() &&
		proto.Equal(record.GetRule(), request.GetRule()) && slices.Equal(record.GetScopes(), request.GetScopes()) &&
		slices.Equal(record.GetTokenAudiences(), request.GetTokenAudiences())
}

// RevokeRule serves an operator's call.
func (s *Service) RevokeRule(ctx context.Context, begun *write.Request, request *tessalyv1.RevokeFederationRuleRequest) (*tessalyv1.WriteResult, error) {
	if err := registry.ValidateRuleName(request.GetName()); err != nil {
		return nil, err
	}
	var named write.NamedRules
	proof, now := s.state.Synchronize(ctx, AllShards), s.state.ReadTime()
	shardCount := int(s.topology.Get().GetShardCount())
	for shard := range shardCount {
		named.IndexTimes = append(named.IndexTimes, s.state.GetIndexTime(shard))
	}
	for _, rule := range s.state.ListRules() {
		switch record := decodeRule(&rule, now); {
		case record.GetRule().GetName() != request.GetName():
		case rule.Facts.Revoked:
			named.RevokedIDs = append(named.RevokedIDs, rule.ID)
		default:
			named.UnrevokedIDs = append(named.UnrevokedIDs, rule.ID)
			named.CreateTimes = append(named.CreateTimes, record.GetCreateTime().AsTime())
		}
	}
	for shard := range shardCount {
		named.ShardErrors = append(named.ShardErrors, proof(shard))
	}
	return begun.RevokeRule(ctx, request, named)
}
