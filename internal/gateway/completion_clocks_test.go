package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

func TestUnansweredCompletionIsNotAcknowledgedWhileTheClocksDisagree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := buildRefusingGateway(nil)
		g.shards.Store(&[]*shard{newShard(0, new(prober))})
		call := &writeCall{writeSender: writeSender{gateway: g, withdrawnAccounts: map[string]int64{"admin": 0}}, ctx: t.Context(), operations: []*tessalyv1.Operation{{}}}
		require.ErrorContains(t, call.completeWithdrawals(), "have not compared")
		g.majorityTime.SetAgreed(true)
		require.NoError(t, call.completeWithdrawals())

		g.majorityTime.SetOrigin(clock.NewPoint(g.options.Clock.ReadOrigin()).Widen(15 * time.Second))
		require.ErrorContains(t, call.completeWithdrawals(), "the clocks differ")
	})
}
