package write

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
		writer := buildRefusingWriter(nil)
		call := &writeCall{writeSender: writeSender{Request: Request{writer: writer.Writer}, withdrawnAccounts: map[string]int64{"admin": 0}}, ctx: t.Context(), operations: []*tessalyv1.Operation{{}}}
		require.ErrorContains(t, call.completeWithdrawals(), "have not compared")
		writer.majorityTime.SetAgreed(true)
		require.NoError(t, call.completeWithdrawals())

		writer.majorityTime.SetOrigin(clock.NewPoint(writer.options.Clock.ReadOrigin()).Widen(15 * time.Second))
		require.ErrorContains(t, call.completeWithdrawals(), "the clocks differ")
	})
}
