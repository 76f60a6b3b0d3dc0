package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

func TestApprovalLeavesOutACopyThatIsIdleSinceARollback(t *testing.T) {
	t.Parallel()
	for _, isIdle := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			intact := &mockRecoveryCopy{listed: &vaultv1.WaitingShard{Sequence: 20, CommitTime: &timestamppb.Timestamp{Seconds: 100}}}
			forked := &mockRecoveryCopy{listed: &vaultv1.WaitingShard{Sequence: 30, CommitTime: &timestamppb.Timestamp{Seconds: 200}}}
			forked.compared = proto.CloneOf(forked.listed)
			forked.compared.LackedOfferTime, forked.compared.IsIdleSinceRollback = intact.listed.GetCommitTime(), isIdle
			var output strings.Builder
			app := &application{timeout: time.Second, stdout: io.Discard, stderr: &output, assumeYes: true}
			require.NoError(t, runRecoveryApprove(t.Context(), app, connectRecoveryCopies(t, intact, forked), false))
			require.Equal(t, []bool{isIdle, !isIdle}, []bool{len(intact.sentSequences) == 1, len(forked.sentSequences) == 1}, "is_idle=%t", isIdle)
			require.Contains(t, output.String(), "copy b has followed stores that were rolled back")
		})
	}
}
