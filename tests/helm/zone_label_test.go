//go:build integration && linux

package helm

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Kubernetes allows capital letters, dots and underscores in the value of topology.kubernetes.io/zone.
func TestChartsAcceptEveryValidZoneLabel(t *testing.T) {
	const values, selector = "agent.enabled=true,zones={%[1]s1,%[1]s2,%[1]s3},rollingZone=%[1]s2", `"topology.kubernetes.io/zone":"`
	for _, chart := range []string{"tessaly", "tessaly-vault"} {
		expected, err := renderChart(t, chart, fmt.Sprintf(values, "rack-"))
		require.NoError(t, err, expected)
		require.Contains(t, expected, selector+"rack-1")
		for _, prefix := range []string{"RACK-", "rack.", "rack_"} {
			actual, err := renderChart(t, chart, fmt.Sprintf(values, prefix))
			require.NoError(t, err, actual)
			require.Equal(t, strings.ReplaceAll(expected, selector+"rack-", selector+prefix), actual)
		}
	}
}
