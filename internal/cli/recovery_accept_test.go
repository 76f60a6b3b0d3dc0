package cli

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// answerRecovery serves m.recovery, or else one quarantined shard, and then records the time that each acceptance is given.
func (m *mockRegistry) answerRecovery(ctx context.Context, request any) *tessalyv1.RecoveryStatus {
	if m.recovery != nil {
		return m.recovery.answerCall(request)
	}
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

// mockRecovery has two recovered shards, of which shard 1 forms until the loss of shard 0 is accepted. Each merge takes three calls.
type mockRecovery struct {
	missingSince   [2]time.Time
	acceptedShards []uint32
	callCount      int
}

func (m *mockRecovery) describeShard(shard uint32) *tessalyv1.ShardRecovery {
	described := &tessalyv1.ShardRecovery{Shard: shard, Epoch: 1, State: tessalyv1.RecoveryState_RECOVERY_STATE_FORMING}
	if int(shard) <= len(m.acceptedShards) {
		described.State = tessalyv1.RecoveryState_RECOVERY_STATE_QUARANTINED
		described.MissingSince, described.MissingUntil = timestamppb.New(m.missingSince[shard]), timestamppb.Now()
	}
	if slices.Contains(m.acceptedShards, shard) {
		described.State, described.AcceptedBy = tessalyv1.RecoveryState_RECOVERY_STATE_ACCEPTED, "tester"
	}
	return described
}

func (m *mockRecovery) answerCall(call any) *tessalyv1.RecoveryStatus {
	request, isAcceptance := call.(*tessalyv1.AcceptLossRequest)
	if !isAcceptance {
		return &tessalyv1.RecoveryStatus{Shards: convertAll([]uint32{0, 1}, m.describeShard)}
	}
	if m.callCount++; m.callCount%3 != 0 {
		return &tessalyv1.RecoveryStatus{MergeProgress: new(tessalyv1.MergeProgress)}
	}
	shards := slices.Sorted(maps.Keys(request.Epochs))
	m.acceptedShards = append(m.acceptedShards, shards...)
	return &tessalyv1.RecoveryStatus{Shards: convertAll(shards, m.describeShard)}
}

func TestAcceptanceTakesEachShardOnceItServesUnlessItLacksEarlierWrites(t *testing.T) {
	stated := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for secondSince, expectedShards := range map[time.Time][]uint32{stated: {0, 1}, stated.Add(-time.Second): {0}} {
		mock, recovery := startMockRegistry(t), &mockRecovery{missingSince: [2]time.Time{stated, secondSince}}
		mock.runLocked(func() { mock.recovery = recovery })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var output bytes.Buffer
		exitCode := Run(ctx, []string{"recovery", "accept", "--config", mock.profilePath, "--yes", "--without-vault", "--missing-since", stated.Format(time.RFC3339)}, nil, &output, &output)
		cancel()
		mock.runLocked(func() { require.Equal(t, expectedShards, recovery.acceptedShards, output.String()) })
		if len(expectedShards) == 2 {
			require.Zero(t, exitCode)
			require.Equal(t, 2, strings.Count(output.String(), "tester"), output.String())
		} else {
			require.NotZero(t, exitCode)
			require.Contains(t, output.String(), "only the 1 shards")
		}
	}
}
