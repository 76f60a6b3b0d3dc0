//go:build integration

package tests

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devcluster"
)

func TestCurlExampleInAPIDocumentation(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	script := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(readDeployFile(t, "../docs/api.md"))[1]
	output := runProgram(t, t.TempDir(), "bash", "-euo", "pipefail", "-c", "DIR=$0\n"+script, c.Directory())
	require.Contains(t, output, "CHECK_RESULT_VALID")
	require.Contains(t, output, `{"active":false}`)
}
