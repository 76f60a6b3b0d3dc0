package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeRateIsBoundedWithAndWithoutTopology(t *testing.T) {
	require.Equal(t, minProbeInterval, computeProbeInterval(3, true))
	require.Equal(t, minBootstrapProbeInterval, computeProbeInterval(3, false))
	require.Equal(t, time.Second, computeProbeInterval(100, true))
	require.Equal(t, time.Second, computeProbeInterval(100, false))
}
