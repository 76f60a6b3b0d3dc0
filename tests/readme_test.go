package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestReadmeQuickStart runs the README's commands, with this binary in place of the installed one.
func TestReadmeQuickStart(t *testing.T) {
	runner, directory := newStandaloneRunner(t)
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	_, script, found := strings.Cut(string(readme), "go install ./cmd/tessaly\n")
	require.True(t, found)
	script, _, _ = strings.Cut(script, "```")

	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(directory, "tessaly")))
	clusterDirectory := filepath.Join(directory, "cluster")
	t.Cleanup(func() { _ = exec.Command(executable, "dev", "down", "--dir", clusterDirectory).Run() })

	command := exec.CommandContext(runner.ctx, "sh", "-ec", strings.ReplaceAll(script, "/tmp/tessaly", clusterDirectory))
	command.Env = append(os.Environ(), "PATH="+directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "1 recreated")
}
