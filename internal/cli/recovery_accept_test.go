package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// answerRecovery serves one quarantined shard, and records the time that each acceptance is given.
func (m *mockRegistry) answerRecovery(ctx context.Context, request any) *tessalyv1.RecoveryStatus {
	shard := &tessalyv1.ShardRecovery{
		Epoch: 1, State: tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED, MissingSince: timestamppb.Now(), MissingUntil: timestamppb.Now(),
	}
	if _, isAcceptance := request.(*tessalyv1.AcceptLossRequest); isAcceptance {
		deadline, _ := ctx.Deadline()
		m.acceptanceTimeout, shard.State = time.Until(deadline), tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED
	}
	return &tessalyv1.RecoveryStatus{Shards: []*tessalyv1.ShardRecovery{shard}}
}

func TestAcceptanceGetsMinutesToMergeUnlessATimeoutIsGiven(t *testing.T) {
	mock := startMockRegistry(t)
	runAccept := func(flags ...string) {
		args := []string{"recovery", "accept", "--config", mock.profilePath, "--yes", "--without-vault", "--missing-since", "2020-01-01T00:00:00Z"}
		require.Zero(t, Run(t.Context(), append(args, flags...), nil, t.Output(), t.Output()))
	}
	runAccept()
	mock.runLocked(func() { require.Greater(t, mock.acceptanceTimeout, time.Minute) })
	runAccept("--timeout", "1m")
	mock.runLocked(func() { require.LessOrEqual(t, mock.acceptanceTimeout, time.Minute) })
}

func TestUnknownStartOfALossIsNotPrintedAsATime(t *testing.T) {
	shards := []*tessalyv1.ShardRecovery{{MissingSince: timestamppb.New(time.Unix(0, 0)), MissingUntil: timestamppb.Now()}}
	var output strings.Builder
	require.NoError(t, (&application{stdout: &output}).printRecovery(shards))
	require.Contains(t, output.String(), "Writes between an unknown time and")
	require.True(t, newRecoveryOutput(shards).IsStartUnknown)
	require.False(t, newRecoveryOutput(nil).IsStartUnknown)
}
