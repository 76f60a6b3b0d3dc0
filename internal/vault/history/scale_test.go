package history_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

func formatAccountName(index int) string { return fmt.Sprintf("a/b/%06d", index) }

// addAccountWrites adds one entry to the log alone, which writes or deletes the account rows with the given indexes.
func (f *fixture) addAccountWrites(mutationType logentry.MutationType, indexes ...int) []byte {
	f.clock.Advance(time.Millisecond)
	entry := &logentry.Entry{CommitTime: f.clock.Now().UnixNano(), Principal: "client:writer"}
	for _, index := range indexes {
		mutation := &logentry.Mutation{Type: mutationType, Key: logentry.NameKey(logentry.KindAccount, formatAccountName(index))}
		if mutationType == logentry.MutationType_MUTATION_TYPE_PUT {
			mutation.Value = historytest.GenerateBytes(f.random, 40)
		}
		entry.Mutations = append(entry.Mutations, mutation)
	}
	return f.log.Add(entry)
}

func (f *fixture) addRevocation(name string, key []byte) []byte {
	f.clock.Advance(time.Millisecond)
	return f.log.Add(&logentry.Entry{
		CommitTime: f.clock.Now().UnixNano(), Mutations: []*logentry.Mutation{{Key: key, Value: []byte{1}}},
		Operations: []*logentry.OperationRecord{{Type: logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN, Name: name, MutationCount: 1}},
	})
}

// appendPending archives the entries that only the log has.
func (f *fixture) appendPending() {
	for entries := range slices.Chunk(f.log.Entries[f.shard.GetHead().GetSequence():], 1000) {
		require.NoError(f, f.shard.Append(f.Context(), entries))
	}
	require.NoError(f, f.shard.Finalize(f.Context()))
}

// countIndexBytes returns the bytes of index records that query visits.
func (f *fixture) countIndexBytes(query func()) int64 {
	_, before := f.archive.CountBytesRead()
	query()
	_, after := f.archive.CountBytesRead()
	return after - before
}

// TestSparseChangesMatchModel has long runs of unchanged rows, which a scan skips, in memory and in tables, with images
// and gaps between the two sequences.
func TestSparseChangesMatchModel(t *testing.T) {
	t.Parallel()
	const accountCount = 600
	for seed := range uint64(6) {
		f := newFixture(t, seed)
		f.addAccountWrites(logentry.MutationType_MUTATION_TYPE_PUT, f.random.Perm(accountCount)...)
		f.appendPending()
		restorable := []uint64{1}
		for range 25 {
			for range 1 + f.random.IntN(3) {
				f.addAccountWrites(logentry.MutationType(f.random.IntN(2)), f.random.IntN(accountCount+50))
			}
			step := f.random.IntN(10)
			if step == 0 {
				f.skip(1)
			}
			if f.appendPending(); step <= 2 {
				require.NoError(t, f.shard.BuildImage(t.Context()))
			} else if step <= 6 {
				f.reopen()
			}
			restorable = append(restorable, f.log.GetHead().GetSequence())
			last := f.random.IntN(len(restorable))
			checkChanges(f, restorable[f.random.IntN(last+1)], restorable[last])
			checkChanges(f, restorable[max(len(restorable)-4, 0)], restorable[len(restorable)-1])
		}
	}
}

func TestScanChangesCostDoesNotGrowWithUnchangedRows(t *testing.T) {
	t.Parallel()
	costs := map[int]int64{}
	for _, accountCount := range []int{3000, 30_000} {
		f := newFixture(t, 1)
		f.addAccountWrites(logentry.MutationType_MUTATION_TYPE_PUT, f.random.Perm(accountCount)...)
		f.addAccountWrites(logentry.MutationType_MUTATION_TYPE_DELETE, 0, accountCount/2, accountCount-100)
		f.appendPending()
		require.NoError(t, f.shard.BuildImage(t.Context()))
		f.reopen()
		costs[accountCount] = f.countIndexBytes(func() { require.Len(t, collect(t, f.shard.ScanChanges(t.Context(), history.NameRange{}, 1, 2)), 3) })
	}
	require.Less(t, costs[30_000], 2*costs[3000])
}

func TestCountRevocations(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	type revocation struct{ name, key string }
	var revocations []revocation
	for range 2000 {
		index := f.random.IntN(500)
		name, key := formatAccountName(index), logentry.IDKey(logentry.KindTokenRevocation, token.ID{byte(index), byte(index >> 8), byte(f.random.IntN(2))})
		operationName := name
		switch f.random.IntN(8) {
		case 0:
			operationName, key = "", logentry.NameKey(logentry.KindAccountRevocation, name)
		case 1:
			key = logentry.NameKey(logentry.KindAccountTokensRevocation, name)
		case 2:
			// An ID that was never issued belongs to no range.
			name, operationName = "", ""
		}
		f.addRevocation(operationName, key)
		revocations = append(revocations, revocation{name, string(key)})
	}
	f.appendPending()
	require.NoError(t, f.shard.BuildImage(t.Context()))
	f.reopen()
	for range 50 {
		from, first := f.random.IntN(len(revocations)), f.random.IntN(500)
		to := min(from+1<<f.random.IntN(12), len(revocations))
		start, end := formatAccountName(first), formatAccountName(first+1<<f.random.IntN(10))
		expected := map[revocation]bool{}
		for _, written := range revocations[from:to] {
			expected[written] = true
		}
		maps.DeleteFunc(expected, func(written revocation, _ bool) bool { return written.name < start || written.name >= end })
		count, err := f.shard.CountRevocations(t.Context(), history.NameRange{Start: []byte(start), End: []byte(end)}, uint64(from), uint64(to))
		require.NoError(t, err)
		require.EqualValues(t, len(expected), count, "start=%s end=%s from=%d to=%d", start, end, from, to)
	}
	f.requireIntact()
}
