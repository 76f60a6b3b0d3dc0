//go:build !testhooks

package setup_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseBuildRefusesAClockFile(t *testing.T) {
	node := createValidConfig()
	node.Testing.ClockFile = "clock.toml"
	require.ErrorContains(t, node.Validate(), "testing.clock_file")
}
