//go:build !testhooks

package vault_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseBuildRefusesAClockFile(t *testing.T) {
	node := prepareHarness(t, testShardCount, "a1").configs["a1"]
	node.Testing.ClockFile = "clock.toml"
	require.ErrorContains(t, node.Validate(), "testing.clock_file")
}
