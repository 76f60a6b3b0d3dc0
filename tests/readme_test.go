package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadmeQuickStart(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, script, found := strings.Cut(string(readme), "go install ./cmd/tessaly\n")
	require.True(t, found)
	script, _, _ = strings.Cut(script, "```")
	require.Contains(t, runDocumentedScript(t, "set -e\n"+script), "1 recreated")
}

// runDocumentedScript runs script with this binary in place of the installed one, and its own directory for /tmp/tessaly.
func runDocumentedScript(t *testing.T, script string) string {
	runner, directory := newStandaloneRunner(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "tessaly")))
	clusterDirectory := filepath.Join(directory, "cluster")
	t.Cleanup(func() { _ = exec.Command(executable, "dev", "down", "--dir", clusterDirectory).Run() })

	command := exec.CommandContext(runner.ctx, "sh", "-c", strings.ReplaceAll(script, "/tmp/tessaly", clusterDirectory))
	command.Env = append(os.Environ(), "PATH="+directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}
