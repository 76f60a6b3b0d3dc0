package history_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

const passSegmentCount = 150

var errInterrupted = errors.New("the pass was interrupted")

// protectingStore records the locks and holds of objects. It refuses changes beyond allowedCount.
type protectingStore struct {
	objectstore.Store
	version string

	mutex                     sync.Mutex
	isProtected               map[string]bool
	changeCount, allowedCount int
}

func (s *protectingStore) Stat(ctx context.Context, object objectstore.Object) (objectstore.Object, int64, error) {
	object, size, err := s.Store.Stat(ctx, object)
	object.Version = s.version
	return object, size, err
}

func (s *protectingStore) ExtendLock(ctx context.Context, object objectstore.Object, _ time.Time) error {
	return s.SetLegalHold(ctx, object, true)
}

func (s *protectingStore) SetLegalHold(_ context.Context, object objectstore.Object, isHeld bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changeCount >= s.allowedCount {
		return errInterrupted
	}
	s.isProtected[object.Name] = isHeld
	s.changeCount++
	return nil
}

// runPass restarts the archive, and returns the number of changes.
func (s *protectingStore) runPass(f *fixture, allowedCount int, pass func(*history.Shard, context.Context) error) int {
	f.reopen()
	s.changeCount, s.allowedCount = 0, allowedCount
	if err := pass(f.shard, f.Context()); s.changeCount < allowedCount {
		require.NoError(f, err)
	}
	return s.changeCount
}

func (s *protectingStore) requireProtected(f *fixture, expected bool) {
	for _, path := range append(f.listFiles("segments"), f.listFiles("index")...) {
		require.Equal(f, expected, s.isProtected[strings.TrimPrefix(path, "/objects/")], "path=%s", path)
	}
}

func newProtectingFixture(t *testing.T) (*fixture, *protectingStore) {
	store := &protectingStore{isProtected: map[string]bool{}}
	f := newFixture(t, 1, useIndexFiles(100), func(options *history.Options) { store.Store, options.Store = options.Store, store })
	for range passSegmentCount {
		f.write(1)
	}
	f.maintainIndexFiles()
	return f, store
}

func TestLocksAndHoldsResumeAfterARestartButNotOnCopiedObjects(t *testing.T) {
	t.Parallel()
	for name, pass := range map[string]func(*history.Shard, context.Context) error{
		"Locks": (*history.Shard).EnforceRetention, "Holds": (*history.Shard).ApplyLegalHolds,
	} {
		t.Run(name, func(t *testing.T) {
			f, store := newProtectingFixture(t)
			require.NoError(t, f.shard.ExtendRetention(t.Context(), 30*day))
			require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
			store.runPass(f, 270, pass)
			require.InDelta(t, 24, slices.Max(slices.Collect(maps.Values(f.shard.CountRemainingManifests()))), 4)
			require.Less(t, store.runPass(f, 1000, pass), 60)
			store.requireProtected(f, true)
			require.Less(t, store.runPass(f, 1000, pass), 5)

			for _, copyObjects := range []func(){func() { f.options.StoreLocation = "other" }, func() { store.version = "other" }} {
				copyObjects()
				clear(store.isProtected)
				store.runPass(f, 1000, pass)
				store.requireProtected(f, true)
			}
		})
	}
}

func TestHoldAfterAnInterruptedReleaseReachesEveryObject(t *testing.T) {
	t.Parallel()
	f, store := newProtectingFixture(t)
	for _, releasedCount := range []int{10, 200, 1000} {
		require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
		store.runPass(f, 1000, (*history.Shard).ApplyLegalHolds)
		store.requireProtected(f, true)
		require.NoError(t, f.shard.ReleaseLegalHold(t.Context(), "case"))
		store.runPass(f, releasedCount, (*history.Shard).ApplyLegalHolds)
	}
	store.requireProtected(f, false)
}
