package history_test

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/retention"
)

func TestEveryObjectThatLacksItsLockGetsOne(t *testing.T) {
	for name, lockObjects := range map[string]func(f *fixture, unlockedCount int){
		"first pass in another bucket": func(f *fixture, _ int) {
			f.options.StoreLocation = "other"
			f.reopen()
			require.NoError(f, f.shard.EnforceRetention(f.Context()))
		},
		"verification": func(f *fixture, unlockedCount int) {
			for _, expected := range []int{unlockedCount, 0} {
				verifications, err := f.archive.Verify(f.Context())
				require.NoError(f, err)
				require.EqualValues(f, expected, verifications[0].UnlockedObjectCount)
			}
		},
		"rotating verification": func(f *fixture, _ int) { require.NoError(f, f.shard.VerifyNext(f.Context(), 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, store := newLockingFixture(t)
			f.options.ManifestsPerIndexFile = 4
			f.reopen()
			for range 10 {
				f.write(1)
			}
			f.maintainIndexFiles()
			require.NoError(t, f.shard.EnforceRetention(t.Context()))
			// The oldest object of each kind keeps its lock.
			var unlocked []string
			for _, kind := range []string{"/segments/", "/manifests/", "/index/"} {
				names := slices.DeleteFunc(slices.Sorted(maps.Keys(store.locks)), func(name string) bool { return !strings.Contains(name, kind) })
				unlocked = append(unlocked, names[1:]...)
			}
			for _, name := range unlocked {
				store.locks[name] = time.Time{}
			}
			verifications, err := history.VerifyOffline(t.Context(), f.options)
			require.NoError(t, err)
			require.Positive(t, verifications[0].UnlockedObjectCount)

			lockObjects(f, len(unlocked))
			for name, lockTime := range store.locks {
				require.Greater(t, lockTime.Sub(f.clock.Now()), retention.Minimum, "object=%s", name)
			}
		})
	}
}

func TestVerificationGivesReplacedObjectsTheLegalHold(t *testing.T) {
	store := &protectingStore{isProtected: map[string]bool{}, allowedCount: math.MaxInt}
	f := newFixture(t, 1, func(options *history.Options) { store.Store, options.Store = options.Store, store })
	f.write(3)
	require.NoError(t, f.shard.AddLegalHold(t.Context(), "case"))
	require.NoError(t, f.shard.ApplyLegalHolds(t.Context()))
	name := strings.TrimPrefix(f.listFiles("segments")[0], "/objects/")
	require.True(t, store.isProtected[name])

	store.isProtected[name] = false
	f.requireIntact()
	require.True(t, store.isProtected[name])

	require.NoError(t, f.shard.ReleaseLegalHold(t.Context(), "case"))
	require.NoError(t, f.shard.ApplyLegalHolds(t.Context()))
	f.requireIntact()
	require.NotContains(t, slices.Collect(maps.Values(store.isProtected)), true)
}
