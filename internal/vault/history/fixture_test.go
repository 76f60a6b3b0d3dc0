package history_test

import (
	"io"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const day = 24 * time.Hour

// fixture is a one-shard archive with its reference log.
type fixture struct {
	testing.TB
	options history.Options
	clock   *historytest.Clock
	random  *rand.Rand
	log     *historytest.Log
	archive *history.Archive
	shard   *history.Shard
}

func newFixture(t testing.TB, seed uint64, configure ...func(*history.Options)) *fixture {
	f := &fixture{TB: t, options: historytest.NewOptions(t), random: rand.New(rand.NewPCG(seed, 0)), log: historytest.NewLog(0)}
	for _, change := range configure {
		change(&f.options)
	}
	f.clock = f.options.Clock.(*historytest.Clock)
	f.open()
	t.Cleanup(f.close)
	return f
}

func (f *fixture) open() {
	var err error
	f.archive, err = history.Open(f.Context(), f.options)
	require.NoError(f, err)
	require.NoError(f, f.archive.Initialize(f.Context(), historytest.ClusterID, 1))
	f.shard = f.archive.ListShards()[0]
}

func (f *fixture) close() {
	if f.archive != nil {
		require.NoError(f, f.archive.Close())
		f.archive = nil
	}
}

// reopen restarts the archive after removing the given paths.
func (f *fixture) reopen(removed ...string) {
	f.close()
	for _, path := range removed {
		require.NoError(f, f.options.FS.RemoveAll(path))
	}
	f.open()
}

// generate adds random entries to the log alone, 100 ms apart.
func (f *fixture) generate(entryCount int) (entries [][]byte) {
	for range entryCount {
		f.clock.Advance(100 * time.Millisecond)
		entries = append(entries, f.log.Add(historytest.GenerateEntry(f.random, f.clock.Now().UnixNano())))
	}
	return entries
}

// write archives random entries as one finalized segment.
func (f *fixture) write(entryCount int) {
	require.NoError(f, f.shard.Append(f.Context(), f.generate(entryCount)))
	require.NoError(f, f.shard.Finalize(f.Context()))
}

// skip loses entries, and takes an image after them as ingest does.
func (f *fixture) skip(entryCount int) {
	f.generate(entryCount)
	head := f.log.GetHead()
	require.NoError(f, f.shard.AddHeadImage(f.Context(), historytest.NewCheckedImage(head, yieldOnce(f.log.ComputeRows(head.GetSequence())))))
}

func (f *fixture) backfill(gap history.Gap) {
	require.NoError(f, f.shard.Backfill(f.Context(), gap.After.GetSequence(), yieldOnce(f.log.Entries[gap.After.GetSequence():])))
}

func (f *fixture) requireState(sequence uint64) {
	require.Equal(f, f.log.ComputeState(sequence), historytest.ReadState(f, f.shard, sequence), "sequence=%d", sequence)
}

func (f *fixture) requireIntact() {
	online, err := f.archive.Verify(f.Context())
	require.NoError(f, err)
	require.Empty(f, online[0].Damage)
	require.Zero(f, online[0].RepairedIndexRecords)
}

// listFiles returns the paths of the shard's "segments" or "manifests", oldest first.
func (f *fixture) listFiles(kind string) (paths []string) {
	require.NoError(f, f.options.Store.List(f.Context(), "shard-0000/"+kind+"/", "", func(name string) bool {
		paths = append(paths, "/objects/"+name)
		return true
	}))
	return paths
}

func (f *fixture) readFile(path string) []byte {
	file, err := f.options.FS.Open(path)
	require.NoError(f, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(f, err)
	return content
}

func (f *fixture) writeFile(path string, content []byte) {
	file, err := f.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.Write(content)
	require.NoError(f, err)
	require.NoError(f, file.Close())
}

func yieldOnce[T any](value T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) { yield(value, nil) }
}

func collect[T any](t testing.TB, values iter.Seq2[T, error]) (collected []T) {
	for value, err := range values {
		require.NoError(t, err)
		collected = append(collected, value)
	}
	return collected
}

func listGapBounds(gaps []history.Gap) (bounds [][2]uint64) {
	for _, gap := range gaps {
		bounds = append(bounds, [2]uint64{gap.After.GetSequence() + 1, gap.Last.GetSequence()})
	}
	return bounds
}

func decodeEntry(t testing.TB, encoded []byte) *logentry.Entry {
	entry, err := logentry.Decode(encoded)
	require.NoError(t, err)
	return entry
}

func putDocument(name string, document []byte, commitTime time.Time) *logentry.Entry {
	return &logentry.Entry{
		CommitTime: commitTime.UnixNano(), Principal: "client:writer",
		Mutations:  []*logentry.Mutation{{Key: logentry.OwnerKey(logentry.KindAccountDocument, name, 1), Value: document}},
		Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_UPDATE_ACCOUNT, Name: name, MutationCount: 1}},
	}
}

func useIndexFiles(manifestCount int) func(*history.Options) {
	return func(options *history.Options) {
		options.ManifestsPerIndexFile, options.IndexCacheBytes = manifestCount, int64(manifestCount%2)<<15
	}
}

func (f *fixture) maintainIndexFiles() {
	require.NoError(f, f.shard.MaintainIndexFiles(f.Context(), day))
}
