// Package historytest builds histories and archives for tests.
package historytest

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/keyring"
	"github.com/tessaly/registry/internal/vault/objectstore"
)

// ClusterID is the cluster of the archives that OpenArchive opens.
const ClusterID = "test-cluster"

// Clock is a vault clock that moves only when told. It starts at 2027-01-01T00:00:00Z.
type Clock struct{ elapsed, offset atomic.Int64 }

// Now returns the wall time.
func (c *Clock) Now() time.Time { return time.Unix(1798761600, c.elapsed.Load()+c.offset.Load()) }

// Monotonic returns the sum of all Advance calls.
func (c *Clock) Monotonic() time.Duration { return time.Duration(c.elapsed.Load()) }

// Advance lets time pass.
func (c *Clock) Advance(duration time.Duration) { c.elapsed.Add(int64(duration)) }

// Jump steps the wall clock alone.
func (c *Clock) Jump(offset time.Duration) { c.offset.Add(int64(offset)) }

// NewOptions returns options with new keys, a Clock, and a crashable in-memory file system that holds the
// object store under /objects.
func NewOptions(t testing.TB) history.Options {
	t.Helper()
	keys, err := keyring.Generate()
	require.NoError(t, err)
	fileSystem := vfs.NewCrashableMem()
	return history.Options{
		Copy: "a", Store: objectstore.NewDirectory(fileSystem, "/objects"), Keys: keys, FS: fileSystem, Directory: "/data",
		Clock: new(Clock), Logger: slog.New(slog.DiscardHandler),
	}
}

// OpenArchive opens and initializes an archive, and closes it when the test ends.
func OpenArchive(t testing.TB, options history.Options, shardCount uint32) *history.Archive {
	t.Helper()
	archive, err := history.Open(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	require.NoError(t, archive.Initialize(t.Context(), ClusterID, shardCount))
	return archive
}

// Log is a valid hash chain, and the reference model of the states that it leads to.
type Log struct {
	// Entries[i] is the encoded entry with sequence i+1, and Positions[i] the position at sequence i.
	Entries   [][]byte
	Positions []*logentry.Position
}

// NewLog returns the empty log of a shard of ClusterID.
func NewLog(shard uint32) *Log {
	return &Log{Positions: []*logentry.Position{logentry.GenesisPosition(ClusterID, shard)}}
}

// GetHead returns the last position.
func (l *Log) GetHead() *logentry.Position { return l.Positions[len(l.Entries)] }

// Add sets the sequence and previous hash of entry, raises its commit time above the last one if need be,
// and returns its encoded form.
func (l *Log) Add(entry *logentry.Entry) []byte {
	head := l.GetHead()
	entry.Sequence, entry.PreviousHash, entry.CommitTime = head.GetSequence()+1, head.GetHash(), max(entry.GetCommitTime(), head.GetCommitTime()+1)
	encoded := logentry.Encode(entry)
	position, err := head.Advance(entry, encoded)
	if err != nil {
		panic(err)
	}
	l.Entries, l.Positions = append(l.Entries, encoded), append(l.Positions, position)
	return encoded
}

// ComputeState returns the rows at sequence by key.
func (l *Log) ComputeState(sequence uint64) map[string]string {
	state := map[string]string{}
	for _, encoded := range l.Entries[:sequence] {
		entry, err := logentry.Decode(encoded)
		if err != nil {
			panic(err)
		}
		for _, mutation := range entry.GetMutations() {
			if delete(state, string(mutation.GetKey())); mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT {
				state[string(mutation.GetKey())] = string(mutation.GetValue())
			}
		}
	}
	return state
}

// ComputeRows returns the rows at sequence, in no particular order.
func (l *Log) ComputeRows(sequence uint64) []*logentry.Row {
	var rows []*logentry.Row
	for key, value := range l.ComputeState(sequence) {
		rows = append(rows, &logentry.Row{Key: []byte(key), Value: []byte(value)})
	}
	return rows
}

// ReadState returns the archived rows at sequence in the form of Log.ComputeState.
func ReadState(t testing.TB, shard *history.Shard, sequence uint64) map[string]string {
	t.Helper()
	state := map[string]string{}
	for rows, err := range shard.ReadAllRows(t.Context(), sequence) {
		require.NoError(t, err)
		for _, row := range rows {
			state[string(row.GetKey())] = string(row.GetValue())
		}
	}
	return state
}

// NewCheckedImage returns an image as two stores supply it.
func NewCheckedImage(position *logentry.Position, rows history.RowBatches) history.ImageContent {
	return history.ImageContent{Position: position, Rows: rows, Checked: true}
}
