package history_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

var errUploadFailed = errors.New("upload failed")

// nameTakingStore fails one upload of a segment after foreign is set, and stores that under its name instead.
type nameTakingStore struct {
	objectstore.Store
	foreign *objectstore.Source
}

func (s *nameTakingStore) Create(ctx context.Context, name string, source objectstore.Source, retainUntil time.Time) (string, error) {
	if s.foreign == nil || !strings.Contains(name, "/segments/") {
		return s.Store.Create(ctx, name, source, retainUntil)
	}
	_, err := s.Store.Create(ctx, name, *s.foreign, retainUntil)
	s.foreign = nil
	return "", errors.Join(errUploadFailed, err)
}

func TestForeignObjectUnderAFailedUploadsNameStopsNoFinalization(t *testing.T) {
	store := new(nameTakingStore)
	f := newFixture(t, 1, func(options *history.Options) { store.Store, options.Store = options.Store, store })
	f.write(10)
	// The foreign object is larger than one segment, and smaller than the other.
	for _, entryCount := range []int{1, 100} {
		path := f.listFiles("segments")[0]
		info, err := f.options.FS.Stat(path)
		require.NoError(t, err)
		store.foreign = &objectstore.Source{FS: f.options.FS, Path: path, Size: info.Size()}
		require.NoError(t, f.shard.Append(t.Context(), f.generate(entryCount)))
		require.ErrorIs(t, f.shard.Finalize(t.Context()), errUploadFailed)
		require.NoError(t, f.shard.Finalize(t.Context()))
	}
	for _, removed := range [][]string{nil, {"/data"}} {
		f.reopen(removed...)
		f.requireState(111)
		f.requireIntact()
	}
}
