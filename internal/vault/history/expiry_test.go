package history_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// lockingStore enforces locks by the true time, which no jump of the vault's clock changes.
type lockingStore struct {
	objectstore.Store
	getTime func() time.Time
	mutex   sync.Mutex
	locks   map[string]time.Time
}

func (s *lockingStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	s.locks[name] = retainUntil
	return s.Store.Create(ctx, name, source, retainUntil)
}

func (s *lockingStore) ExtendLock(_ context.Context, object objectstore.Object, retainUntil time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if retainUntil.After(s.locks[object.Name]) {
		s.locks[object.Name] = retainUntil
	}
	return nil
}

func (s *lockingStore) CheckLock(_ context.Context, object objectstore.Object, retainUntil time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.locks[object.Name].Before(retainUntil) {
		return objectstore.ErrUnlocked
	}
	return nil
}

func (s *lockingStore) DeleteExpired(ctx context.Context, object objectstore.Object) error {
	if s.locks[object.Name].After(s.getTime()) {
		return objectstore.ErrLocked
	}
	delete(s.locks, object.Name)
	return s.Store.DeleteExpired(ctx, object)
}

func newLockingFixture(t *testing.T) (f *fixture, store *lockingStore) {
	return newFixture(t, 1, func(options *history.Options) {
		start, clock := options.Clock.Now(), options.Clock
		store = &lockingStore{Store: options.Store, getTime: func() time.Time { return start.Add(clock.Monotonic()) }, locks: map[string]time.Time{}}
		options.Store = store
	}), store
}

// runDays writes and enforces retention every six hours, and builds an image daily.
func (f *fixture) runDays(dayCount int) {
	for step := range 4 * dayCount {
		f.clock.Advance(day / 4)
		if f.write(3); step%4 == 3 {
			require.NoError(f, f.shard.BuildImage(f.Context()))
		}
		require.NoError(f, f.shard.EnforceRetention(f.Context()))
	}
}

func (f *fixture) getOldestAge() time.Duration {
	return time.Duration(f.shard.GetHead().GetCommitTime() - f.shard.ListIntervals()[0].FirstTime)
}

func TestRecordWrittenBeforeTheWindowIsRestorable(t *testing.T) {
	t.Parallel()
	f, store := newLockingFixture(t)
	key := logentry.OwnerKey(logentry.KindAccountDocument, "old", 1)
	require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(putDocument("old", []byte("written 20 days ago"), f.clock.Now()))}))
	require.NoError(t, f.shard.Finalize(t.Context()))
	firstSegment := f.listFiles("segments")[0]
	f.runDays(20)
	require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(putDocument("old", []byte("damaged"), f.clock.Now()))}))
	require.NotContains(t, f.listFiles("segments"), firstSegment)

	for _, removed := range [][]string{nil, {"/data/index"}} {
		f.reopen(removed...)
		_, err := f.shard.ResolveTime(f.Context(), f.clock.Now().Add(-16*day).UnixNano())
		require.ErrorIs(t, err, history.ErrNotCovered)
		from, err := f.shard.ResolveTime(f.Context(), f.clock.Now().Add(-14*day).UnixNano())
		require.NoError(t, err)
		changes := collect(t, f.shard.ScanChanges(t.Context(), history.NameRange{Start: []byte("old")}, from, f.log.GetHead().GetSequence()))
		require.Len(t, changes, 1)
		require.NoError(t, f.shard.LoadValues(t.Context(), []*history.Version{changes[0].Before}))
		require.Equal(t, "written 20 days ago", string(changes[0].Before.Value))
		require.Len(t, collect(t, f.shard.ScanKeyHistory(t.Context(), key)), 2)
		f.requireState(from)
		f.requireIntact()
	}

	// Storage stops growing once the first day's objects are gone.
	f.runDays(20)
	objectCount := len(store.locks)
	f.runDays(10)
	require.Equal(t, objectCount, len(store.locks))
}

func TestNeededObjectsStayLockedWhileIngestIsStopped(t *testing.T) {
	f, store := newLockingFixture(t)
	f.runDays(3)
	f.write(3)
	for range 4 * 40 {
		f.clock.Advance(day / 4)
		require.NoError(t, f.shard.EnforceRetention(t.Context()))
	}
	// An attacker with the storage credentials deletes whatever is not locked.
	for name := range store.locks {
		_ = store.DeleteExpired(t.Context(), objectstore.Object{Name: name})
	}
	f.reopen("/data")
	f.requireIntact()
	f.requireState(f.log.GetHead().GetSequence())
}

func TestClockJumpExpiresNothing(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{15 * day, -15 * day} {
		for _, whileStopped := range []bool{false, true} {
			t.Run(fmt.Sprintf("jump=%s/while_stopped=%t", jump, whileStopped), func(t *testing.T) {
				f := newFixture(t, 1)
				f.runDays(5)
				if f.clock.Jump(jump); whileStopped {
					f.reopen()
				}
				require.True(t, f.shard.IsClockUnconfirmed())
				f.runDays(2)
				f.reopen()
				f.runDays(1)
				require.True(t, f.shard.IsClockUnconfirmed())
				f.requireState(1)

				f.clock.Jump(-jump)
				require.NoError(t, f.shard.ConfirmClock(t.Context()))
				require.False(t, f.shard.IsClockUnconfirmed())
				for dayNumber := 9; dayNumber <= 25; dayNumber++ {
					f.runDays(1)
					// Each day has 12 entries, so this one is at least 14 days old.
					f.requireState(uint64(12 * max(dayNumber-14, 0)))
				}
				require.False(t, f.shard.IsRestorable(1))
			})
		}
	}
}

func TestBackdatedCommitTimesExpireNothing(t *testing.T) {
	f := newFixture(t, 1)
	for range 5 {
		require.NoError(t, f.shard.Append(t.Context(), [][]byte{f.log.Add(historytest.GenerateEntry(f.random, f.clock.Now().Add(-100*day).UnixNano()))}))
		require.NoError(t, f.shard.Finalize(t.Context()))
		require.NoError(t, f.shard.BuildImage(t.Context()))
		f.clock.Advance(day)
		require.NoError(t, f.shard.EnforceRetention(t.Context()))
	}
	f.requireState(1)
}

func TestRetentionOnlyGrows(t *testing.T) {
	t.Parallel()
	f, store := newLockingFixture(t)
	f.runDays(2)
	require.ErrorIs(t, f.shard.ExtendRetention(t.Context(), 13*day), history.ErrInvalidPolicy)
	require.NoError(t, f.shard.ExtendRetention(t.Context(), 30*day))
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	for name, lockTime := range store.locks {
		require.Greater(t, lockTime.Sub(f.clock.Now()), 28*day, "object=%s", name)
	}
	f.reopen("/data")
	require.ErrorIs(t, f.shard.ExtendRetention(t.Context(), 29*day), history.ErrInvalidPolicy)
	f.runDays(35)
	require.InDelta(t, 30.5, f.getOldestAge().Hours()/24, 0.6)
}

func TestLegalHoldSuspendsExpiry(t *testing.T) {
	f := newFixture(t, 1)
	require.ErrorIs(t, f.shard.AddLegalHold(t.Context(), ""), history.ErrInvalidPolicy)
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "first"))
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "second"))
	f.runDays(20)
	require.NoError(t, f.shard.ReleaseLegalHold(t.Context(), "first"))
	f.reopen("/data")
	f.runDays(1)
	f.requireState(1)

	require.NoError(t, f.shard.ReleaseLegalHold(t.Context(), "second"))
	f.runDays(1)
	require.InDelta(t, 14.5, f.getOldestAge().Hours()/24, 0.6)
}

func TestManifestFromTheFutureDoesNotEndLockExtension(t *testing.T) {
	f, store := newLockingFixture(t)
	f.clock.Jump(365 * day)
	f.write(3)
	f.clock.Jump(-365 * day)
	require.NoError(t, f.shard.ConfirmClock(t.Context()))
	f.write(3)
	for range 30 {
		f.clock.Advance(day)
		require.NoError(t, f.shard.EnforceRetention(t.Context()))
	}
	for name, lockTime := range store.locks {
		require.True(t, lockTime.After(f.clock.Now()), "object=%s is needed, but its lock ended at %s", name, lockTime)
	}
}

// observedStore calls afterCreate with the name of each object that it has created.
type observedStore struct {
	objectstore.Store
	afterCreate func(name string)
}

func (s observedStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	defer s.afterCreate(name)
	return s.Store.Create(ctx, name, source, retainUntil)
}

func TestRetentionExtendedDuringAnUploadLocksThatSegment(t *testing.T) {
	f, store := newLockingFixture(t)
	f.options.Store = observedStore{Store: store, afterCreate: func(name string) {
		if strings.Contains(name, "/segments/") {
			require.NoError(t, f.shard.ExtendRetention(t.Context(), 30*day))
		}
	}}
	f.reopen()
	f.write(3)
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.Len(t, f.listFiles("segments"), 1)
	for name, lockTime := range store.locks {
		require.Greater(t, lockTime.Sub(f.clock.Now()), 30*day, "object=%s", name)
	}
}

func TestForeignLocksKeepOnlyTheirOwnObjects(t *testing.T) {
	t.Parallel()
	f, store := newLockingFixture(t)
	f.runDays(2)
	segments := f.listFiles("segments")
	for _, index := range []int{0, 2} {
		store.locks[strings.TrimPrefix(segments[index], "/objects/")] = f.clock.Now().Add(25 * day)
	}
	f.runDays(22)
	remaining := f.listFiles("segments")
	require.Equal(t, []string{segments[0], segments[2]}, remaining[:2])
	require.NotContains(t, segments, remaining[2])
	f.runDays(4)
	require.NotContains(t, segments, f.listFiles("segments")[0])
}
