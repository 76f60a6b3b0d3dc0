//go:build integration && linux

package helm

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func renderChart(t *testing.T, chart, values string) (string, error) {
	output, err := exec.CommandContext(t.Context(), "helm", "template", chart, repositoryDirectory+"/deploy/helm/"+chart, "--namespace", chart,
		"--kube-version", "1.30.0", "--set", "clusterID=prod,image=tessaly:1,zones={a,b,c}", "--set", values).CombinedOutput()
	return string(output), err
}

func TestChartsRefuseInvalidValues(t *testing.T) {
	for _, test := range []struct{ chart, values, expected string }{
		{"tessaly", "clusterID=", `clusterID="", expected`},
		{"tessaly", "clusterID=1234", "clusterID=1234, expected a string"},
		{"tessaly", "image=", "image is empty"},
		{"tessaly", "zones={a,b}", "expected at least three zones"},
		{"tessaly", "zones={a,b,b}", "each once"},
		{"tessaly", "zones={a,b,B}", "each once"},
		{"tessaly", "zones={a,b,c/d}", `zone="c/d", expected`},
		{"tessaly", "zones={1,2,3}", "zone=1, expected strings"},
		{"tessaly", "rollingZone=d", "rollingZone=d, expected one of"},
		{"tessaly", "rollingZone={a,b}", "rollingZone=[a b], expected one of"},
		{"tessaly", "store.replicasPerZone=0", "store.replicasPerZone=0, expected"},
		{"tessaly-vault", "rollingZone=d", "rollingZone=d, expected one of"},
		{"tessaly-vault", "live.namespace=tessaly-vault", "equals live.namespace"},
	} {
		output, err := renderChart(t, test.chart, test.values)
		require.Error(t, err, "values=%s", test.values)
		require.Contains(t, output, test.expected)
	}
}

func TestValuesRemoveOptionalParts(t *testing.T) {
	for _, test := range []struct{ chart, values, removed string }{
		{"tessaly", "tls.certManager=false", "cert-manager.io"},
		{"tessaly-vault", "tls.certManager=false", "cert-manager.io"},
		{"tessaly", "tls.issuerRef.name=company", "tessaly-ca"},
		{"tessaly", "vaultCAConfigMap=", "vault"},
	} {
		output, err := renderChart(t, test.chart, "rollingZone=")
		require.NoError(t, err, output)
		require.Contains(t, output, test.removed)
		output, err = renderChart(t, test.chart, test.values)
		require.NoError(t, err, output)
		require.NotContains(t, output, test.removed)
	}
}
