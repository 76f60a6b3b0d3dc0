package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

// A gateway of the first release would open the job.
func TestUnboundedRestoreIsNotSentUnlessAllowed(t *testing.T) {
	registry := startMockCluster(t, "a").openClient(t)
	for _, keyRange := range []client.KeyRange{{}, {Start: "pay/"}, {End: "pay/"}} {
		_, err := registry.OpenRestore(t.Context(), "job", client.Restore{Range: keyRange, TargetTime: time.Now()})
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "range=%+v: %v", keyRange, err)
	}
}
