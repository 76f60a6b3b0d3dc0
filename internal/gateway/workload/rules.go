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
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/gateway/workload/issuerkeys"
	"github.com/tessaly/registry/internal/nodepb"
)

// keyRefreshInterval is how often a gateway looks for issuers whose keys are missing or due.
const keyRefreshInterval = 10 * time.Second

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
	for ticks := time.Tick(keyRefreshInterval); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			sources := make(map[issuerkeys.Source]bool)
			for _, rule := range s.state.ListRules() {
				if !rule.Facts.IsRevoked() {
					sources[getKeySource(decodeRule(&rule, now).GetRule())] = true
				}
			}
			s.keys.Refresh(ctx, sources)
		}
	}
}

// FormatRuleKey returns the value by which ListRules sorts.
func FormatRuleKey(record *tessalyv1.FederationRuleRecord) string {
	return record.GetRule().GetName() + " " + record.GetRuleId()
}

// ListRules returns the rules whose IDs are not revoked.
func (s *Service) ListRules(ctx context.Context) (records []*tessalyv1.FederationRuleRecord, err error) {
	if err := s.state.Synchronize(ctx, AllShards); err != nil {
		return nil, err
	}
	now := s.state.ReadTime()
	for _, rule := range s.state.ListRules() {
		if !rule.Facts.Revoked {
			records = append(records, decodeRule(&rule, now))
		}
	}
	slices.SortFunc(records, func(left, right *tessalyv1.FederationRuleRecord) int {
		return strings.Compare(FormatRuleKey(left), FormatRuleKey(right))
	})
	return records, nil
}

// CreateRule cannot keep two concurrent calls from taking one name, so RevokeRule revokes every rule that has it.
func (s *Service) CreateRule(
	ctx context.Context, operator *nodepb.Principal, request *tessalyv1.CreateFederationRuleRequest,
) (*tessalyv1.WriteResult, error) {
	rule := request.GetRule()
	scopeErr, audienceErr := registry.NormalizeTokenLists(&request.Scopes, &request.TokenAudiences)
	if err := cmp.Or(registry.NormalizeFederationRule(rule), getKeySource(rule).Validate(), scopeErr, audienceErr); err != nil {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT, "%v", err)
	}
	records, err := s.ListRules(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record.GetRule().GetName() != rule.GetName() {
			continue
		}
		if !isSameRule(record, request) {
			return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS,
				"federation rule=%q already exists, for account=%q; revoke it first, or choose another name", rule.GetName(), record.GetAccount())
		}
		return &tessalyv1.WriteResult{TokenId: record.GetRuleId(), AccountUid: record.GetAccountUid(), CommitTime: record.GetCreateTime()}, nil
	}
	return s.state.Write(ctx, operator, &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{
		RequestId: request.GetRequestId(), Account: request.GetAccount(), FederationRule: rule,
		Scopes: request.GetScopes(), Audiences: request.GetTokenAudiences(),
	}}})
}

func isSameRule(record *tessalyv1.FederationRuleRecord, request *tessalyv1.CreateFederationRuleRequest) bool {
	return record.GetState() == tessalyv1.RecordState_RECORD_STATE_ACTIVE && record.GetAccount() == request.GetAccount() &&
		proto.Equal(record.GetRule(), request.GetRule()) && slices.Equal(record.GetScopes(), request.GetScopes()) &&
		slices.Equal(record.GetTokenAudiences(), request.GetTokenAudiences())
}

// RevokeRule revokes the rules that it finds even while a shard is unavailable, but then reports an unknown outcome.
func (s *Service) RevokeRule(ctx context.Context, operator *nodepb.Principal, name string) (result *tessalyv1.WriteResult, err error) {
	if err := registry.ValidateRuleName(name); err != nil {
		return nil, err
	}
	failure, now := s.state.Synchronize(ctx, AllShards), s.state.ReadTime()
	for _, rule := range s.state.ListRules() {
		if decodeRule(&rule, now).GetRule().GetName() == name {
			result, err = s.state.Write(ctx, operator, buildRevocation(rule.ID))
			failure = cmp.Or(err, failure)
		}
	}
	switch {
	case failure != nil:
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "federation rule=%q may not be revoked: %v", name, failure)
	case result == nil:
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_NOT_FOUND, "federation rule=%q does not exist", name)
	default:
		return result, nil
	}
}
