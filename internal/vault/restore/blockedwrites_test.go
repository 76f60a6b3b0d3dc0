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
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func TestExpiredIssuanceOfAReturningTokenRequiresAcceptance(t *testing.T) {
	t.Parallel()
	options, log := historytest.NewOptions(t), historytest.NewLog(0)
	shard := historytest.OpenArchive(t, options, 1).ListShards()[0]
	commit := func(principal string, operation logentry.OperationType, mutations ...*logentry.Mutation) {
		options.Clock.(*historytest.Clock).Advance(time.Second)
		require.NoError(t, shard.Append(t.Context(), [][]byte{log.Add(&logentry.Entry{
			CommitTime: options.Clock.Now().UnixNano(), Principal: principal, Mutations: mutations,
			Operations: []*logentry.OperationRecord{{Type: operation, Name: "a", MutationCount: uint32(len(mutations))}},
		})}))
	}
	putRow := func(key []byte, row proto.Message) *logentry.Mutation {
		value, err := proto.Marshal(row)
		require.NoError(t, err)
		return &logentry.Mutation{Key: key, Value: value}
	}
	uid := token.BuildUID(token.SlotOf("a"), 1)
	issue := func(principal string) token.ID {
		_, id := token.Generate(token.SlotOf("a"), token.NoExpiry)
		commit(principal, logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN,
			putRow(logentry.TokenKey(logentry.KindToken, "a", uid, id), &logentry.TokenRow{CreateTime: options.Clock.Now().UnixNano()}),
			putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{Account: "a", AccountUid: uid}))
		return id
	}
	commit("operator:owner", logentry.OperationType_OPERATION_TYPE_CREATE_ACCOUNT, putRow(logentry.NameKey(logentry.KindAccount, "a"), &logentry.AccountRow{Uid: uid}))
	backdoorID := issue("client:thief")
	for range 20 {
		options.Clock.(*historytest.Clock).Advance(24 * time.Hour)
		commit("", logentry.OperationType_OPERATION_TYPE_SWEEP)
		require.NoError(t, shard.Finalize(t.Context()))
		require.NoError(t, shard.BuildImage(t.Context()))
		require.NoError(t, shard.EnforceRetention(t.Context()))
	}
	require.Greater(t, shard.GetState().GetExtents()[0].GetAfter().GetSequence(), uint64(2), "the expiry boundary")
	youngPrincipal, targetTime := "token:"+issue("operator:owner").String(), options.Clock.Now()
	commit("client:remover", logentry.OperationType_OPERATION_TYPE_DELETE_TOKEN,
		&logentry.Mutation{Key: logentry.TokenKey(logentry.KindToken, "a", uid, backdoorID), Type: logentry.MutationType_MUTATION_TYPE_DELETE})

	manager := &Manager{options: Options{
		FindLeader: (&mockLeader{streamErr: io.EOF}).findLeader,
		FindIssuance: func(ctx context.Context, id token.ID) (*vaultv1.Issuance, error) {
			return events.FindIssuance(ctx, shard, id)
		},
	}}
	for principal, expected := range map[string]bool{"client:thief": true, "client:remover": false, youngPrincipal: false} {
		plan, err := manager.planShard(t.Context(), shard, nil, &vaultv1.PlanRestoreRequest{Specification: &tessalyv1.RestoreSpecification{
			Range: &tessalyv1.KeyRange{End: "c"}, TargetTime: timestamppb.New(targetTime), BlockedPrincipals: []string{principal},
		}}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, plan.GetRequiresAcceptance(), "blocked_principal=%s", principal)
	}
}
