package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster/linkproxy"
)

// createStoppedCluster returns a cluster that has a directory and a manifest, but no process.
func createStoppedCluster(t *testing.T) *Cluster {
	c, err := openOrCreate(&Options{Directory: t.TempDir(), NodesPerZone: 2})
	require.NoError(t, err)
	return c
}

func TestLinkSettingsCombineZonesDelaysAndCuts(t *testing.T) {
	manifest := *createStoppedCluster(t).Manifest()
	inside, outside, err := manifest.resolveTarget("zone-c")
	require.NoError(t, err)
	manifest.ZoneRTT = 2 * time.Millisecond
	manifest.Network = NetworkFaults{Cuts: []Cut{{inside, outside}}, NodeDelays: map[string]time.Duration{"b1": time.Second}}
	actual := map[string]linkproxy.Condition{}
	for _, setting := range manifest.computeLinkSettings() {
		actual[setting.Source+">"+setting.Destination] = setting.Condition
	}
	require.Subset(t, actual, map[string]linkproxy.Condition{
		"a1>a2": {},
		"a1>b2": {Delay: time.Millisecond},
		"a1>b1": {Delay: time.Second + time.Millisecond},
		"b1>b2": {Delay: time.Second},
		"a1>c1": {Delay: time.Millisecond},
		"c1>a1": {Delay: time.Millisecond, Blocked: true},
		"c1>c2": {},
	})
	_, _, err = manifest.resolveTarget("zone-d")
	require.ErrorIs(t, err, ErrInvalidArgument)
}

// The recorded PID belongs to a process that this test started outside the cluster.
func TestReusedPIDIsNotSignalled(t *testing.T) {
	c := createStoppedCluster(t)
	unrelated := exec.Command("sleep", "600")
	require.NoError(t, unrelated.Start())
	manifest := c.Manifest()
	manifest.Nodes[0].PID, manifest.ProxyPID = unrelated.Process.Pid, unrelated.Process.Pid
	require.NoError(t, c.writeManifest(manifest))

	require.NoError(t, c.Down())
	require.Zero(t, c.Manifest().Nodes[0].PID)
	require.NoError(t, unrelated.Process.Signal(syscall.SIGALRM))
	require.ErrorContains(t, unrelated.Wait(), syscall.SIGALRM.String())
}

func TestRestoreDataBringsBackTheSavedCopy(t *testing.T) {
	c := createStoppedCluster(t)
	directory := c.Manifest().Nodes[0].DataDirectory
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "old"), nil, 0o600))
	require.ErrorIs(t, c.RestoreData("a1"), os.ErrNotExist)
	require.NoError(t, c.SaveData("a1"))
	require.NoError(t, os.Rename(filepath.Join(directory, "old"), filepath.Join(directory, "new")))

	require.NoError(t, c.RestoreData("a1"))
	require.FileExists(t, filepath.Join(directory, "old"))
	require.NoFileExists(t, filepath.Join(directory, "new"))
	require.NoError(t, c.WipeData("a1"))
	require.NoDirExists(t, directory)
}

func TestOverridesAreAppliedAndValidated(t *testing.T) {
	profile := config.Profile{CAFile: "ca.crt", TokenFile: "token", Endpoints: []config.Endpoint{{Address: "127.0.0.1:1"}}}
	require.NoError(t, applyOverrides(&profile, map[string]any{"zone": "zone-b"}))
	require.Equal(t, []string{"zone-b", "ca.crt"}, []string{profile.Zone, profile.CAFile})
	for key, value := range map[string]any{"no.such_key": 1, "zone": 1, "ca_file": ""} {
		err := applyOverrides(&profile, map[string]any{key: value})
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, key)
	}
}
