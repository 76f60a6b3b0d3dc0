//go:build integration && linux

package helm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// An upgrade fails unless a value's size equals the form in which the API server has stored it.
func TestVolumeSizeEqualsItsStoredForm(t *testing.T) {
	definitions, err := os.ReadFile(repositoryDirectory + "/deploy/helm/tessaly/templates/_common.tpl")
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "sizes")
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"Chart.yaml":            {Data: []byte("{apiVersion: v2, name: sizes, version: 1.0.0}")},
		"templates/_common.tpl": {Data: definitions},
		"templates/sizes.yaml":  {Data: []byte(`sizes: [{{ include "tessaly.countBytes" .Values.given }}, {{ include "tessaly.countBytes" .Values.stored }}]`)},
	}))
	for _, test := range []struct {
		given, stored string
		expected      int64
	}{
		{"1024Gi", "1Ti", 1 << 40},
		{"3.84T", "3840G", 3840e9},
		{"1e12", "1e12", 1e12},
		{"1.2Ti", "1319413953331200m", 1319413953332},
		{"3.6Ti", "3958241859993600m", 3958241859994},
		{"14.3Ti", "15723016277196800m", 15723016277197},
	} {
		output, err := exec.CommandContext(t.Context(), "helm", "template", directory, "--set-string", "given="+test.given+",stored="+test.stored).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), fmt.Sprintf("[%d, %[1]d]", test.expected), "given=%s", test.given)
	}
}
