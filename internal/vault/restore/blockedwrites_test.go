package restore

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/events"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

// blockedWritesFixture archives the writes to the account "a", which operator:owner has created.
type blockedWritesFixture struct {
	t     *testing.T
	clock *historytest.Clock
	log   *historytest.Log
	shard *history.Shard
	uid   uint64
}

func newBlockedWritesFixture(t *testing.T) *blockedWritesFixture {
	options := historytest.NewOptions(t)
	f := &blockedWritesFixture{
		t: t, clock: options.Clock.(*historytest.Clock), log: historytest.NewLog(0),
		shard: historytest.OpenArchive(t, options, 1).ListShards()[0], uid: token.BuildUID(token.SlotOf("a"), 1),
	}
	f.commit("operator:owner", logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, f.putRow(logentry.NameKey(logentry.KindAccount, "a"), &logentry.AccountRow{Uid: f.uid}))
	return f
}

func (f *blockedWritesFixture) commit(principal string, operation logentry.OperationType, mutations ...*logentry.Mutation) {
	f.clock.Advance(time.Second)
	require.NoError(f.t, f.shard.Append(f.t.Context(), [][]byte{f.log.Add(&logentry.Entry{
		CommitTime: f.clock.Now().UnixNano(), Principal: principal, Mutations: mutations,
		Operations: []*logentry.OperationRecord{{Type: operation, Name: "a", MutationCount: uint32(len(mutations))}},
	})}))
}

func (f *blockedWritesFixture) putRow(key []byte, row proto.Message) *logentry.Mutation {
	value, err := proto.Marshal(row)
	require.NoError(f.t, err)
	return &logentry.Mutation{Key: key, Value: value}
}

func (f *blockedWritesFixture) issueToken(principal string) token.ID {
	_, id := token.Generate(token.SlotOf("a"), token.NoExpiry)
	f.commit(principal, logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN,
		f.putRow(logentry.TokenKey(logentry.KindToken, "a", f.uid, id), &logentry.TokenRow{CreateTime: f.clock.Now().UnixNano()}),
		f.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{Account: "a", AccountUid: f.uid}))
	return id
}

func (f *blockedWritesFixture) deleteToken(principal string, id token.ID) {
	f.commit(principal, logentry.OperationType_OPERATION_TYPE_DELETE_TOKEN,
		&logentry.Mutation{Key: logentry.TokenKey(logentry.KindToken, "a", f.uid, id), Type: logentry.MutationType_MUTATION_TYPE_DELETE})
}

func (f *blockedWritesFixture) requiresAcceptance(targetTime time.Time, blockedPrincipals ...string) bool {
	manager := &Manager{options: Options{
		FindLeader: (&mockLeader{streamErr: io.EOF}).findLeader,
		FindIssuance: func(ctx context.Context, id token.ID) (*vaultv1.Issuance, error) {
			return events.FindIssuance(ctx, f.shard, id)
		},
	}}
	plan, err := manager.planShard(f.t.Context(), f.shard, nil, &vaultv1.PlanRestoreRequest{Specification: &tessalyv1.RestoreSpecification{
		Range: &tessalyv1.KeyRange{End: "c"}, TargetTime: timestamppb.New(targetTime), BlockedPrincipals: blockedPrincipals,
	}}, nil)
	require.NoError(f.t, err)
	return plan.GetRequiresAcceptance()
}

func TestExpiredIssuanceOfAReturningTokenRequiresAcceptance(t *testing.T) {
	t.Parallel()
	f := newBlockedWritesFixture(t)
	backdoorID := f.issueToken("client:thief")
	for range 20 {
		f.clock.Advance(24 * time.Hour)
		f.commit("", logentry.OperationType_OPERATION_TYPE_SWEEP)
		require.NoError(t, f.shard.Finalize(t.Context()))
		require.NoError(t, f.shard.BuildImage(t.Context()))
		require.NoError(t, f.shard.EnforceRetention(t.Context()))
	}
	require.Greater(t, f.shard.GetState().GetExtents()[0].GetAfter().GetSequence(), uint64(2), "the expiry boundary")
	youngPrincipal, targetTime := "token:"+f.issueToken("operator:owner").String(), f.clock.Now()
	f.deleteToken("client:remover", backdoorID)

	for principal, expected := range map[string]bool{"client:thief": true, "client:remover": false, youngPrincipal: false} {
		require.Equal(t, expected, f.requiresAcceptance(targetTime, principal), "blocked_principal=%s", principal)
	}
}

func TestRemovalByALaterTokenOfTheBlockedPrincipalRequiresNoAcceptance(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		issuer                  string
		isIssuedLater, expected bool
	}{{"operator:stolen", true, false}, {"operator:stolen", false, true}, {"operator:owner", true, true}} {
		f := newBlockedWritesFixture(t)
		victimID, removerID := f.issueToken("operator:stolen"), f.issueToken(test.issuer)
		targetTime := f.clock.Now()
		if test.isIssuedLater {
			removerID = f.issueToken(test.issuer)
		}
		f.deleteToken("token:"+removerID.String(), victimID)
		require.Equal(t, test.expected, f.requiresAcceptance(targetTime, "operator:stolen"), "case=%+v", test)
		if !test.expected {
			require.False(t, f.requiresAcceptance(targetTime, "operator:stolen", "token:"+removerID.String()), "with its token, as the command line adds it")
		}
	}
}
