//go:build integration

package tests

import (
	"debug/elf"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRules(t *testing.T) {
	directory := filepath.Join(deployDirectory, "prometheus")
	runProgram(t, directory, "promtool", "check", "config", "--syntax-only", "prometheus.yaml")
	runProgram(t, directory, "promtool", "check", "rules", "alerts.yaml")
	runProgram(t, directory, "promtool", "test", "rules", "alerts_test.yaml")
}

func TestSystemdUnits(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"tessaly.service", "tessaly-vault.service", "tessaly-agent.service"} {
		unit := writeFile(t, directory, name, readDeployFile(t, "systemd/"+name, "/usr/local/bin/tessaly", executable))
		// An unknown key is only a warning, with exit code 0.
		require.NotContains(t, runProgram(t, directory, "systemd-analyze", "verify", unit), name)
	}
}

// requireDemoPasses runs the demo in an empty directory. The test becomes parallel only here, so that its build has
// ended before any cluster starts, and cannot starve one.
func requireDemoPasses(t *testing.T, binary string) {
	acquireClusterSlot(t)
	command := exec.CommandContext(t.Context(), binary, "demo", "--json")
	command.Dir = t.TempDir()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	var report struct{ Passed bool }
	require.NoError(t, json.Unmarshal(output, &report))
	require.True(t, report.Passed)
}

func TestReleaseArchiveRunsTheDemo(t *testing.T) {
	directory, name := t.TempDir(), "tessaly-"+runtime.GOOS+"-"+runtime.GOARCH
	runProgram(t, "..", "make", "release", "RELEASE_DIRECTORY="+directory, "RELEASE_PLATFORMS="+runtime.GOOS+"/"+runtime.GOARCH)
	runProgram(t, directory, "shasum", "-a", "256", "--check", "SHA256SUMS")
	runProgram(t, directory, "tar", "-xzf", name+".tar.gz")
	require.FileExists(t, filepath.Join(directory, name, "deploy", "systemd", "tessaly.service"))
	require.FileExists(t, filepath.Join(directory, name, "CHANGELOG.md"))
	binary := filepath.Join(directory, name, "tessaly")
	if runtime.GOOS == "linux" {
		file, err := elf.Open(binary)
		require.NoError(t, err)
		defer file.Close()
		require.Nil(t, file.Section(".interp"), "the binary is dynamically linked")
	}
	requireDemoPasses(t, binary)
}

// TestBuildFromCloneRunsTheDemo builds the last commit, not the working tree.
func TestBuildFromCloneRunsTheDemo(t *testing.T) {
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	clone, binary := filepath.Join(t.TempDir(), "clone"), filepath.Join(t.TempDir(), "tessaly")
	runProgram(t, repository, "git", "clone", "--quiet", "--depth=1", "file://"+repository, clone)
	// With -trimpath the build cache of another directory applies.
	runProgram(t, clone, "go", "build", "-trimpath", "-o", binary, "./cmd/tessaly")
	require.NoError(t, os.RemoveAll(clone))
	requireDemoPasses(t, binary)
}
