package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

func TestOnlyLeaseEnabledTurnsLeasesOn(t *testing.T) {
	// `cluster init` of the releases wrote every key.
	const releasedKeys = "[gateway]\ndisable_leases = false\n[lease]\nduration = '140ms'\nmargin = '110ms'\nmax_holders = 64\n"
	for keys, expected := range map[string]struct{ requests, grants bool }{
		"":                                {},
		releasedKeys:                      {},
		releasedKeys + "enabled = true\n": {requests: true, grants: true},
		"[gateway]\ndisable_leases = true\n[lease]\nenabled = true\n": {grants: true},
	} {
		node, err := config.LoadNode(writeFile(t, minimalNode+keys))
		require.NoError(t, err)
		require.Equal(t, expected.requests, node.RequestsLeases(), keys)
		require.Equal(t, expected.grants, node.BuildLeaderConfig().LeaseDuration > 0, keys)
	}
}
