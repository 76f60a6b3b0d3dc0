package history_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

const roundTripTime = 20 * time.Millisecond

// remoteStore delays each read by a round trip of virtual time.
type remoteStore struct{ objectstore.Store }

func (remoteStore) IsRemote() bool { return true }

func (s remoteStore) ReadAt(ctx context.Context, object objectstore.Object, buffer []byte, offset int64) error {
	time.Sleep(roundTripTime)
	return s.Store.ReadAt(ctx, object, buffer, offset)
}

func (s remoteStore) CheckLock(context.Context, objectstore.Object, time.Time) error {
	time.Sleep(roundTripTime)
	return nil
}

// runWithRemoteStore must not run in parallel with other tests, because the process has one queue for its disk reads.
func runWithRemoteStore(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newFixture(t, 1, func(options *history.Options) { options.Store = remoteStore{options.Store} }))
	})
}

// countRoundTrips returns the length of the longest chain of requests in work.
func countRoundTrips(work func()) int {
	start := time.Now()
	work()
	return int(time.Since(start) / roundTripTime)
}

// writeSegments archives segments of five frames.
func (f *fixture) writeSegments(count int) {
	for range count {
		for range 4 {
			require.NoError(f, f.shard.Append(f.Context(), f.generate(2)))
		}
		f.write(2)
	}
}

// writeDocuments archives one segment of documents, whose order differs from that of their keys.
func (f *fixture) writeDocuments(count, size int) {
	var entries [][]byte
	for _, number := range f.random.Perm(count) {
		document := make([]byte, size)
		_, _ = rand.Read(document)
		entries = append(entries, f.log.Add(&logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{{
			Type: logentry.MutationType_MUTATION_TYPE_PUT, Key: logentry.OwnerKey(logentry.KindAccountDocument, fmt.Sprintf("app/%05d", number), 1), Value: document,
		}}}))
	}
	for frame := range slices.Chunk(entries, (1<<20)/size) {
		require.NoError(f, f.shard.Append(f.Context(), frame))
	}
	require.NoError(f, f.shard.Finalize(f.Context()))
}

func (f *fixture) readWithCursor() (entries [][]byte, err error) {
	for cursor := f.shard.NewEntryCursor(); err == nil && len(entries) < len(f.log.Entries); {
		var frame [][]byte
		frame, err = cursor.ReadEntries(f.Context(), uint64(len(entries)+1))
		entries = append(entries, frame...)
	}
	return entries, err
}

func TestCursorReadsManyRemoteFramesInARoundTrip(t *testing.T) {
	runWithRemoteStore(t, func(t *testing.T, f *fixture) {
		f.writeSegments(60)
		f.writeDocuments(60, 100<<10)
		require.NoError(t, f.shard.Append(t.Context(), f.generate(3)))
		require.LessOrEqual(t, countRoundTrips(func() {
			entries, err := f.readWithCursor()
			require.NoError(t, err)
			require.Equal(t, f.log.Entries, entries)
		}), 10)
	})
}

func TestCursorFailsOnlyAtTheDamagedSegment(t *testing.T) {
	runWithRemoteStore(t, func(t *testing.T, f *fixture) {
		f.writeSegments(10)
		require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[5]))
		entries, err := f.readWithCursor()
		require.ErrorIs(t, err, objectstore.ErrNotFound)
		require.Equal(t, f.log.Entries[:50], entries)
		require.Len(t, f.shard.ListReadDamage(), 1)
	})
}

func TestScatteredRemoteDocumentsAndImagesAreReadInParallel(t *testing.T) {
	runWithRemoteStore(t, func(t *testing.T, f *fixture) {
		f.writeDocuments(2000, 8<<10)
		head := f.log.GetHead().GetSequence()
		require.LessOrEqual(t, countRoundTrips(func() { f.requireState(head) }), 12)

		require.NoError(t, f.shard.BuildImage(t.Context()))
		require.LessOrEqual(t, countRoundTrips(func() {
			require.Len(t, slices.Concat(collect(t, f.shard.ReadUnorderedRows(t.Context(), head))...), 2000)
		}), 8)
	})
}

func TestRemoteSegmentsAreVerifiedAndReplayedInParallel(t *testing.T) {
	runWithRemoteStore(t, func(t *testing.T, f *fixture) {
		const segmentCount = 100
		for range segmentCount {
			f.write(2)
		}
		require.Less(t, countRoundTrips(f.requireIntact), segmentCount/4)
		require.Less(t, countRoundTrips(func() { f.reopen("/data") }), segmentCount/4)
		f.requireState(f.log.GetHead().GetSequence())

		damaged := f.listFiles("segments")[segmentCount/2]
		f.writeFile(damaged, f.readFile(damaged)[1:])
		verifications, err := history.VerifyOffline(t.Context(), f.options)
		require.NoError(t, err)
		require.Len(t, verifications[0].Damage, 1)
		require.Equal(t, strings.TrimPrefix(damaged, "/objects/"), verifications[0].Damage[0].Object)
	})
}

func TestLongVerificationRecordsItsProgress(t *testing.T) {
	runWithRemoteStore(t, func(t *testing.T, f *fixture) {
		for range 200 {
			f.write(1)
		}
		// That is longer than the timeout.
		require.Greater(t, countRoundTrips(func() {
			_, err := watchdog.Run(t.Context(), 8*roundTripTime, f.archive.Verify)
			require.NoError(t, err)
		}), 10)
	})
}
