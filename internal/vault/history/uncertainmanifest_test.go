package history_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// manifestFailingStore fails the upload of a manifest that lowers remainingCount to zero.
type manifestFailingStore struct {
	objectstore.Store
	remainingCount int
}

func (s *manifestFailingStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	if strings.Contains(name, "/manifests/") {
		if s.remainingCount--; s.remainingCount == 0 {
			return "", errUploadFailed
		}
	}
	return s.Store.Create(ctx, name, source, retainUntil)
}

func newManifestFailingFixture(t *testing.T) (*fixture, *manifestFailingStore) {
	store := new(manifestFailingStore)
	return newFixture(t, 1, func(options *history.Options) { store.Store, options.Store = options.Store, store }), store
}

// requireStateDuringVerification reads the state after each manifest of the rotating verification.
func (f *fixture) requireStateDuringVerification(sequence uint64) {
	stepCount := 2 * len(f.listFiles("manifests"))
	for range stepCount + 1 {
		require.NoError(f, f.shard.VerifyNext(f.Context(), 1/float64(stepCount)))
		f.requireState(sequence)
	}
}

func TestRepeatedImageAfterAFailedManifestKeepsEveryRow(t *testing.T) {
	f, store := newManifestFailingFixture(t)
	f.write(40)
	store.remainingCount = 2
	require.ErrorIs(t, f.shard.BuildImage(t.Context()), errUploadFailed)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.requireStateDuringVerification(40)
	require.Len(t, f.shard.GetState().GetImages(), 2)
	require.Len(t, f.listFiles("segments"), 2)
}

func TestRepeatedBackfillAfterAFailedManifestAddsNoOverlappingSegment(t *testing.T) {
	f, store := newManifestFailingFixture(t)
	f.write(10)
	f.skip(20)
	store.remainingCount = 1
	require.ErrorIs(t, f.shard.Backfill(t.Context(), 10, yieldOnce(f.log.Entries[10:20])), errUploadFailed)
	for len(f.shard.ListGaps()) > 0 {
		f.backfill(f.shard.ListGaps()[0])
	}
	f.requireState(25)
	f.requireIntact()
}

func TestRepeatedFirstImageOfAnEpochSignsOneEpoch(t *testing.T) {
	f, store := newManifestFailingFixture(t)
	f.write(10)
	require.NoError(t, f.shard.OpenEpoch(t.Context(), "operator"))
	f.generate(10)
	store.remainingCount = 2
	require.ErrorIs(t, f.shard.AddHeadImage(t.Context(), historytest.NewCheckedImage(f.log.GetHead(), yieldOnce(f.log.ComputeRows(20)))), errUploadFailed)
	f.skip(10)
	require.Len(t, f.shard.GetState().GetEpochs(), 1)
	f.requireStateDuringVerification(20)
}

func TestStoredSecondImageOfOneSequenceIsDiscarded(t *testing.T) {
	f := newFixture(t, 1)
	f.write(40)
	require.NoError(t, f.shard.BuildImage(t.Context()))
	require.NoError(t, f.shard.BuildSecondImage(t.Context()))
	f.reopen()
	f.requireStateDuringVerification(40)
	f.requireIntact()
}
