package vault_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// waitUntilPolicyIsKnown returns once the node has asked the other nodes.
func (h *harness) waitUntilPolicyIsKnown(name string) {
	credentials, err := pki.Load(h.configs[name].TLS.Files())
	require.NoError(h, err)
	peer := vaultpb.NewPeerServiceClient(h.dial(credentials, name))
	require.Eventually(h, func() bool {
		policy, _ := peer.GetPolicy(h.Context(), new(vaultpb.GetPolicyRequest))
		return policy.GetPolicyInherited()
	}, waitTimeout, 10*time.Millisecond)
}

func TestCopyFromABackupTakesTheLaterPolicy(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.waitUntilPolicyIsKnown("a1")
	h.writeSegment(1, "b1")
	h.waitUntilArchived("b1")
	h.stops["a1"]()
	dataDirectory, backupDirectory := h.configs["a1"].DataDirectory, t.TempDir()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory)))
	h.start("a1")
	h.write(1)
	for _, name := range []string{"a1", "b1"} {
		h.waitUntilArchived(name)
		_, err := h.getClient(name).AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
		require.NoError(t, err)
		_, err = h.getClient(name).ExtendRetention(t.Context(), &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(2 * retention.Minimum)})
		require.NoError(t, err)
		h.stops[name]()
	}
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))

	// The copy signs manifests and restarts before it reaches the other one.
	h.start("a1")
	h.writeSegment(1, "a1")
	h.start("b1")
	h.waitUntilPolicy("a1", 2*retention.Minimum, "case")
}

func TestRestartTakesNoHoldThatAnotherCopyGotWhileThisOneRan(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.waitUntilPolicyIsKnown("a1")
	h.write(1)
	h.waitUntilArchived("b1")
	_, err := h.getClient("b1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
	require.NoError(t, err)
	h.writeSegment(1, "a1")
	h.waitUntilPolicyIsKnown("a1")
	h.waitUntilPolicy("a1", retention.Minimum)
}

func TestEmptyCopyTakesAnExtendedRetentionBelowTheConfiguredOneOfItsSource(t *testing.T) {
	h := newHarness(t, "a1", "b1")
	h.write(1)
	h.waitUntilArchived("b1")
	_, err := h.getClient("b1").ExtendRetention(t.Context(), &vaultv1.ExtendRetentionRequest{Retention: durationpb.New(2 * retention.Minimum)})
	require.NoError(t, err)
	h.stops["b1"]()
	h.configs["b1"].Retention.Duration = 3 * retention.Minimum
	h.start("b1")
	h.waitUntilPolicy("b1", 3*retention.Minimum)
	h.restartEmpty("a1")
	h.waitUntilPolicy("a1", 2*retention.Minimum)
}
