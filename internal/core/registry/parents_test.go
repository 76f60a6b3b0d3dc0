package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func issueSecret() *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", ClientSecret: true, Ttl: durationpb.New(90 * 24 * time.Hour)})
}

func issueChild(parentID string) *tessalyv1.Operation {
	return wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", ParentTokenId: parentID})
}

func createRule() *tessalyv1.Operation {
	rule := &tessalyv1.FederationRule{Name: "rule", Issuer: "issuer", Audience: "audience", Subject: "subject"}
	return wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", FederationRule: rule})
}

func TestRestoreKeepsParents(t *testing.T) {
	f := newFixture(t)
	f.completeUpgrade()
	f.write(createAccount("a"))
	empty := maps.Clone(f.Rows)
	secret, rule := f.write(issueSecret()).GetTokenId(), f.write(createRule()).GetTokenId()
	f.requireOutcome(permissionDenied, admin, createRule())
	f.requireOutcome(permissionDenied, admin, revokeToken(rule))
	f.requireOutcome(failedPrecondition, admin, deleteToken(rule))
	child := f.write(issueChild(secret)).GetTokenId()
	full := maps.Clone(f.Rows)

	f.openJob(operator, "remove", nil)
	afterFence := f.write(issueChild(rule)).GetTokenId()
	f.completeJob("remove", empty)
	require.Equal(t, tessalyv1.RecordState_RECORD_STATE_PARENT_DELETED, f.getToken(afterFence).GetState())

	f.write(revokeToken(secret))
	f.openJob(operator, "undo", nil)
	f.completeJob("undo", full)
	require.Equal(t, stateActive, f.getToken(rule).GetState())
	require.True(t, f.getToken(secret).GetClientSecret())
	require.Equal(t, stateRevoked, f.getToken(child).GetState())
	f.requireOutcome(failedPrecondition, operator, issueChild(secret))
}

func TestLateMergeRevokesTheTokensOfACoveredSecret(t *testing.T) {
	f := newFixture(t)
	secret := f.write(createAccount("a"), issueSecret()).GetTokenId()
	lost := buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, "a"), f.Sequence+1)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: new(logentry.HistoryEnd)})
	child := f.write(issueChild(secret)).GetTokenId()
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Complete: true, Revocations: []*logentry.Row{lost}})
	require.Equal(t, stateRevoked, f.getToken(child).GetState())
}

func TestTokenExpiresNoLaterThanItsParent(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	f.requireOutcome(failedPrecondition, operator, issueChild(f.issue("a", time.Minute)))
	child := f.write(issueChild(f.issue("a", 2*time.Hour))).GetTokenId()
	f.requireOutcome(failedPrecondition, operator, rotateToken(child, f.generateID("a", 3*time.Hour)))
}
