//go:build integration && linux

package helm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/knownbug"
)

// Kubernetes allows capital letters, dots and underscores in the value of topology.kubernetes.io/zone.
func TestChartsAcceptEveryValidZoneLabel(t *testing.T) {
	for _, chart := range []string{"tessaly", "tessaly-vault"} {
		output, err := renderChart(t, chart, "zones={rack-1,rack-2,rack-3}")
		require.NoError(t, err, output)
		for _, prefix := range []string{"RACK-", "rack.", "rack_"} {
			output, err := renderChart(t, chart, fmt.Sprintf("zones={%[1]s1,%[1]s2,%[1]s3}", prefix))
			knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err, "chart=%s: %s", chart, output) })
		}
	}
}
