package history_test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
)

// newFaultyFixture returns a function that replaces the injector of the fixture's file system.
func newFaultyFixture(t *testing.T) (f *fixture, setInjector func(errorfs.InjectorFunc)) {
	var current atomic.Pointer[errorfs.InjectorFunc]
	setInjector = func(injector errorfs.InjectorFunc) { current.Store(&injector) }
	setInjector(nil)
	return newFixture(t, 1, useFileSystem(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if injector := *current.Load(); injector != nil {
			return injector(operation)
		}
		return nil
	})))), setInjector
}

func TestUnreadableSegmentIsReportedAndBackfilled(t *testing.T) {
	f, setInjector := newFaultyFixture(t)
	for range 4 {
		f.write(10)
	}
	segments := f.listFiles("segments")
	f.flipByte(segments[2], 900)
	setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == segments[0] {
			return syscall.EIO
		}
		return nil
	})
	require.Len(t, f.verifyOffline().Damage, 2)
	_, err := f.archive.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, [][2]uint64{{1, 10}, {21, 30}}, listGapBounds(f.shard.ListGaps()))
	for _, gap := range f.shard.ListGaps() {
		f.backfill(gap)
	}
	f.requireState(40)
	f.requireIntact()
}

func TestPassingFailureOfTheVolumeIsNotSignedAsLostHistory(t *testing.T) {
	for _, areWritesFailing := range []bool{false, true} {
		f, setInjector := newFaultyFixture(t)
		f.write(10)
		setInjector(func(operation errorfs.Op) error {
			switch {
			case !strings.HasPrefix(operation.Path, "/objects"):
			case operation.Kind == errorfs.OpFileReadAt || isArchiveWrite(operation) && areWritesFailing:
				return syscall.EIO
			case isArchiveWrite(operation):
				setInjector(nil)
			}
			return nil
		})
		_, err := f.archive.Verify(t.Context())
		require.Error(t, err)
		setInjector(nil)
		f.write(1)
		f.requireState(11)
		require.Empty(t, f.shard.GetState().GetLostManifests())
	}
}

func TestIndexWaitsForSpaceAndKeepsServingReads(t *testing.T) {
	f, setInjector := newFaultyFixture(t)
	for _, isClosedWhileFull := range []bool{false, true} {
		f.write(10)
		setInjector(func(operation errorfs.Op) error {
			if slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite}, operation.Kind) && (isClosedWhileFull || strings.Contains(operation.Path, "MANIFEST")) {
				return syscall.ENOSPC
			}
			return nil
		})
		flushed, err := f.archive.StartIndexFlush()
		require.NoError(t, err)
		require.Eventually(t, func() bool { return errors.Is(f.shard.Append(t.Context(), nil), history.ErrDiskFull) }, time.Minute, time.Millisecond)
		f.requireState(f.log.GetHead().GetSequence())
		if isClosedWhileFull {
			if err := f.archive.Close(); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
			}
			setInjector(nil)
			f.open()
		} else {
			setInjector(nil)
			<-flushed
		}
		f.write(10)
		f.requireState(f.log.GetHead().GetSequence())
	}
}
