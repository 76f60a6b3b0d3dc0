package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// gapEventService has an event at the commit time 1, and a gap from there on.
type gapEventService struct {
	certificateRecorder
	isPermanent bool
}

func (s *gapEventService) ListEvents(_ context.Context, request *vaultv1.ListEventsRequest) (*vaultv1.EventPage, error) {
	if request.GetStartTime() <= 1 {
		return &vaultv1.EventPage{ThroughTime: 1, Events: []*vaultv1.Event{{CommitTime: 1, Operation: "create_account"}}}, nil
	}
	return &vaultv1.EventPage{ThroughTime: request.GetEndTime(), Gap: &vaultv1.Gap{
		Reason: vaultv1.GapReason_GAP_REASON_ENTRIES_MISSING, Permanent: s.isPermanent,
		Start: timestamppb.New(time.Unix(0, 1)), End: timestamppb.New(time.Unix(0, request.GetEndTime())),
	}}, nil
}

func TestEventLimitAfterATemporaryGapExitsWith3(t *testing.T) {
	t.Parallel()
	f := newVaultFixture(t)
	f.startEventService(&gapEventService{isPermanent: true})
	exitCode, output := f.execute(t.Context(), "events --limit 2 --timeout 2m")
	require.Equal(t, exitSuccess, exitCode, output)
	require.Contains(t, output, `"permanent":true`)

	// The listing waits for --timeout at a temporary gap. A slow first call can exceed that too, and prints nothing.
	f.startEventService(new(gapEventService))
	require.Eventually(t, func() bool {
		exitCode, output = f.execute(t.Context(), "events --limit 2 --timeout 2s")
		return strings.Count(output, "\n") == 2
	}, 2*time.Minute, 10*time.Millisecond)
	require.Equal(t, exitUnavailable, exitCode, output)
}
