package history_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
)

// unreadableStore fails every read while isFailing is set, and records the legal holds.
type unreadableStore struct {
	objectstore.Store
	isFailing bool
	mutex     sync.Mutex
	holds     map[string]bool
}

func (s *unreadableStore) ReadAt(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	if s.isFailing {
		return objectstore.ErrUnreadable
	}
	return s.Store.ReadAt(ctx, object, buffer, offset)
}

func (s *unreadableStore) SetLegalHold(_ context.Context, object objectstore.Object, isHeld bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holds["/objects/"+object.Name] = isHeld
	return nil
}

func newUnreadableFixture(t *testing.T) (*fixture, *lockingStore, *unreadableStore) {
	f, locking := newLockingFixture(t)
	store := &unreadableStore{Store: locking.Store, holds: map[string]bool{}}
	locking.Store = store
	f.write(1)
	return f, locking, store
}

func TestHoldsAndLocksReachSegmentsAfterTemporaryReadErrors(t *testing.T) {
	f, locking, store := newUnreadableFixture(t)
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
	require.NoError(t, f.shard.ExtendRetention(t.Context(), 90*day))
	for _, store.isFailing = range []bool{true, false} {
		require.Equal(t, store.isFailing, f.shard.ApplyLegalHolds(t.Context()) != nil)
		require.Equal(t, store.isFailing, f.shard.EnforceRetention(t.Context()) != nil)
	}
	require.True(t, store.holds[f.listFiles("segments")[0]])
	for name, lockTime := range locking.locks {
		require.Greater(t, lockTime.Sub(f.clock.Now()), 90*day, "name=%s", name)
	}
}

func TestTemporaryReadErrorsOrphanNoExpiredSegment(t *testing.T) {
	f, _, store := newUnreadableFixture(t)
	first := f.listFiles("segments")[0]
	f.runDays(16)
	require.Contains(t, f.listFiles("segments"), first)
	f.clock.Advance(4 * day)
	store.isFailing = true
	require.Error(t, f.shard.EnforceRetention(t.Context()))
	store.isFailing = false
	require.NoError(t, f.shard.EnforceRetention(t.Context()))
	require.NotContains(t, f.listFiles("segments"), first)
}
