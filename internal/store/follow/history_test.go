package follow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

func TestGatewayWithAnotherHistoryGetsNoGrant(t *testing.T) {
	// The log has entry 2, the term inherits it, and the tail has entries 3 and 4. An entry's hash is its sequence.
	buildEntry := func(sequence byte) []*logentry.Entry {
		return []*logentry.Entry{{Sequence: uint64(sequence), PreviousHash: []byte{sequence - 1}}}
	}
	for name, test := range map[string]struct {
		sequence, hash uint64
		isDiverged     bool
	}{
		"same in the log":     {1, 1, false},
		"other in the log":    {1, 9, true},
		"same in the tail":    {3, 3, false},
		"other in the tail":   {3, 9, true},
		"same at the end":     {4, 4, false},
		"other at the end":    {4, 9, true},
		"ahead of the leader": {5, 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			hub := newHub()
			hub.options.ConfirmLeadership = func(_ []multiraft.Claim, report func([]multiraft.Confirmation)) error {
				report([]multiraft.Confirmation{{Confirmed: true}})
				return nil
			}
			publisher := startPublisher(t, hub, Term{Inherited: &logentry.Position{Sequence: 2, Hash: []byte{2}}, NewLogReader: func(uint64) LogReader {
				return func() ([]*logentry.Entry, []byte, error) { return buildEntry(2), []byte{2}, nil }
			}})
			for _, sequence := range []byte{3, 4} {
				publisher.Commit(buildEntry(sequence), &logentry.Position{Sequence: uint64(sequence), Hash: []byte{sequence}})
			}
			call := subscribe(t, hub, &nodepb.Subscription{ReceivedSequence: test.sequence, ReceivedHash: test.hash})
			call.requests <- &nodepb.FollowRequest{GrantRequests: []*nodepb.GrantRequest{{RequestNumber: 1}}}
			for response := range call.responses {
				if len(response.GetGrants()) > 0 {
					require.False(t, test.isDiverged, "the gateway got a grant")
					return
				}
				if updates := response.GetUpdates(); len(updates) > 0 && (test.isDiverged || updates[0].GetSnapshotRequired()) {
					require.True(t, test.isDiverged && updates[0].GetDiverged() && updates[0].GetSnapshotRequired(), "update=%v", updates[0])
					return
				}
			}
		})
	}
}
