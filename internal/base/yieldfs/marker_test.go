package yieldfs

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDatabaseSurvivesPowerLossDuringManifestRotation(t *testing.T) {
	const clonesPerOperation = 16
	disk := vfs.NewCrashableMem()
	database, err := pebble.Open("", &pebble.Options{FS: Wrap(disk), DisableWAL: true})
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte("key"), []byte("value"), pebble.NoSync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())

	var mutex sync.Mutex
	var clones []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	cloneDisk := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpFileSync {
			for range clonesPerOperation {
				clones = append(clones, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	})
	// Each Open rotates the manifest.
	for range 4 {
		database, err = pebble.Open("", &pebble.Options{FS: Wrap(errorfs.Wrap(disk, cloneDisk)), DisableWAL: true})
		require.NoError(t, err)
		require.NoError(t, database.Close())
	}

	require.NotEmpty(t, clones)
	for _, clone := range clones {
		recovered, err := pebble.Open("", &pebble.Options{FS: clone, ReadOnly: true})
		require.NoError(t, err)
		value, closer, err := recovered.Get([]byte("key"))
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		require.NoError(t, closer.Close())
		require.NoError(t, recovered.Close())
	}
}

// CrashClone never persists an unsynced removal, so this test checks the order of the operations.
func TestNewMarkerIsDurableBeforeOldMarkerIsRemoved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var durableNames []string
	listDurableNames := errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpRemove {
			durableNames, err = disk.CrashClone(vfs.CrashCloneCfg{}).List("")
		}
		return err
	})
	marker, _, err := atomicfs.LocateMarker(Wrap(errorfs.Wrap(disk, listDurableNames)), "", "manifest")
	require.NoError(t, err)
	require.NoError(t, marker.Move("old"))
	require.NoError(t, marker.Move("new"))
	require.NoError(t, marker.Close())
	require.Contains(t, strings.Join(durableNames, " "), "marker.manifest.000002.new")
}
