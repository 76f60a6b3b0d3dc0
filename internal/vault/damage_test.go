package vault_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

func TestFailedReadReportsTheExactGapInEveryCopy(t *testing.T) {
	names := []string{"a1", "b1"}
	h := newHarness(t, names...)
	for range 3 {
		h.writeSegment(10, names...)
	}
	h.cluster.Truncate(0)
	for _, name := range names {
		require.NoError(t, os.Truncate(h.listSegments(name)[1], 700))
	}
	reader := h.dial(h.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "c1", Copy: "c"}), "a1")
	stream, err := vaultpb.NewPeerServiceClient(reader).PullEntries(t.Context(), &nodepb.PullEntriesRequest{FirstSequence: 15}, grpc.WaitForReady(true))
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "first_sequence=11 last_sequence=20")

	for _, name := range names {
		h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
			assert.Equal(t, []gap{{0, entriesMissing, 11, 20, true}, {0, imageMissing, 21, 30, true}}, listGaps(status))
		})
	}
	for _, name := range names {
		h.waitUntil(name, func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
			// Only a new entry ends the alarm of a transient error. A real shard has one even while it is idle.
			h.write(1)
			assert.Equal(t, []gap{{0, entriesMissing, 11, 20, true}, {0, imageMissing, 21, 30, true}}, listGaps(status))
			assert.Empty(t, status.GetAlarms())
		})
		online, offline := h.countDamage(name)
		require.Equal(t, []int{1, 1}, []int{online, offline}, "a loss that a read has recorded is still damage")
	}
}
