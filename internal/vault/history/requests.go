package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

const requestRowOverhead = 64

// maxRecentRequestBytes bounds the memory for one shard's request rows, of which the newest are kept. It suffices for
// about 1,500 single writes per second. Only tests change it.
var maxRecentRequestBytes = 256 << 20

// EntryReader returns another copy's encoded entries with the sequences in [first, last], or fewer of them.
type EntryReader func(ctx context.Context, first, last uint64) ([][]byte, error)

// lostRequestRows maps the key of each row of registry.BuildLostRequestsRow to its value.
type lostRequestRows map[string][]byte

func (l lostRequestRows) addEntry(commitTime int64) {
	key, value := registry.BuildLostRequestsRow(commitTime)
	l[string(key)] = value
}

// addInterval takes commit times that are at most registry.RequestRetention apart, and so span at most two time buckets.
func (l lostRequestRows) addInterval(startTime, endTime int64) {
	l.addEntry(startTime)
	l.addEntry(endTime)
}

// entryRange holds the entries with the sequences in (after, last].
type entryRange struct{ after, last uint64 }

type requestRow struct {
	key, value []byte
	commitTime int64
}

func (r requestRow) getSize() int { return len(r.key) + len(r.value) + requestRowOverhead }

// scanRecentRequests yields, in key order, the request rows that the entries through sequence have written within
// registry.RequestRetention of the last one, since no ID expires during an outage. The index has none, so it reads those
// entries. The rows of registry.BuildLostRequestsRow stand for those that are unreadable, over the limit, or not archived.
func (r *Reader) scanRecentRequests(ctx context.Context, sequence uint64, fallbacks []EntryReader, emit func(*Version) error) error {
	rows, err := r.readRecentRequests(ctx, sequence, fallbacks)
	if err != nil {
		return fmt.Errorf("read recent request IDs: %w", err)
	}
	// A repeat that decides further operations of a batch rewrites its row, so the newest version must come first.
	slices.Reverse(rows)
	slices.SortStableFunc(rows, func(left, right requestRow) int { return bytes.Compare(left.key, right.key) })
	for _, row := range slices.CompactFunc(rows, func(left, right requestRow) bool { return bytes.Equal(left.key, right.key) }) {
		if err := emit(&Version{Key: row.key, Value: row.value, Size: len(row.value)}); err != nil {
			return err
		}
	}
	return nil
}

// listRecentRanges returns, oldest first, the entries that have led to sequence within registry.RequestRetention, and adds to lost
// those that precede a gap. It omits the writes that a recovery has lost, whose repeat must take effect.
func (r *Reader) listRecentRanges(ctx context.Context, sequence uint64, lost lostRequestRows) (ranges []entryRange, err error) {
	extent := findExtent(r.GetState(), sequence)
	if extent == nil {
		return nil, nil
	}
	lastCommitTime, err := r.GetCommitTime(sequence)
	if err != nil {
		return nil, err
	}
	// Commit times are ahead of the present after a forward step of the stores' clocks, which expires no ID either.
	startTime := min(lastCommitTime, r.options.Clock.Now().UnixNano()) - int64(registry.RequestRetention)
	for last := sequence; ; {
		start := extent.GetAfter()
		after, err := r.searchTime(ctx, start.GetSequence(), last, startTime)
		if err != nil {
			return nil, err
		}
		if ranges = slices.Insert(ranges, 0, entryRange{after, last}); start.GetSequence() == 0 || start.GetCommitTime() <= startTime {
			return ranges, nil
		}
		source, err := r.findEpochSource(ctx, sequence, start.GetSequence())
		if source == nil {
			lost.addInterval(startTime, start.GetCommitTime())
			return ranges, err
		}
		// The outage before the epoch has expired no ID.
		startTime -= start.GetCommitTime() - source.GetCommitTime()
		last, extent = source.GetSequence(), findExtent(r.GetState(), source.GetSequence())
		archived, err := r.ReadPosition(ctx, last)
		if err != nil && !isDamage(err) && !errors.Is(err, ErrNotCovered) {
			return nil, err
		}
		if extent == nil || err != nil || checkSamePosition(source, archived) != nil {
			lost.addInterval(startTime, source.GetCommitTime())
			return ranges, nil //nolint:nilerr // The state itself is intact.
		}
	}
}

// findEpochSource returns the position that the epoch at startSequence continues from, according to the state at sequence.
// It returns nil if no epoch starts there, or if an earlier release has started it.
func (r *Reader) findEpochSource(ctx context.Context, sequence, startSequence uint64) (*logentry.Position, error) {
	row, err := r.ReadRecovery(ctx, sequence)
	if err != nil {
		return nil, err
	}
	for _, recovery := range registry.ListRecoveries(row) {
		if source := recovery.GetSourceEnd().GetPosition(); recovery.GetStartSequence() == startSequence && source.GetSequence() < startSequence {
			return source, nil
		}
	}
	return nil, nil
}

// readRecentRequests returns the rows in commit order, followed by those that stand for lost ones.
func (r *Reader) readRecentRequests(ctx context.Context, sequence uint64, fallbacks []EntryReader) ([]requestRow, error) {
	lost := lostRequestRows{}
	ranges, err := r.listRecentRanges(ctx, sequence, lost)
	if err != nil {
		return nil, err
	}
	var rows []requestRow
	cursor := r.NewEntryCursor()
	for byteCount := 0; len(ranges) > 0; {
		unread := &ranges[0]
		if unread.after >= unread.last {
			ranges = ranges[1:]
			continue
		}
		watchdog.RecordProgress(ctx)
		entries, err := cursor.ReadEntries(ctx, unread.after+1)
		if isDamage(err) || errors.Is(err, ErrNotCovered) {
			entries, err = r.replaceLostEntries(ctx, unread.after+1, fallbacks, lost)
		}
		if err != nil {
			return nil, err
		}
		entries = entries[:min(uint64(len(entries)), unread.last-unread.after)]
		for _, encoded := range entries {
			if encoded == nil {
				continue
			}
			entry, err := logentry.Decode(encoded)
			if err != nil {
				return nil, err
			}
			for _, mutation := range entry.GetMutations() {
				if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT && logentry.KindOf(mutation.GetKey()) == logentry.KindRequest {
					row := requestRow{bytes.Clone(mutation.GetKey()), bytes.Clone(mutation.GetValue()), entry.GetCommitTime()}
					rows, byteCount = append(rows, row), byteCount+row.getSize()
				}
			}
		}
		for unread.after += uint64(len(entries)); byteCount > maxRecentRequestBytes; rows = rows[1:] {
			lost.addEntry(rows[0].commitTime)
			byteCount, rows[0] = byteCount-rows[0].getSize(), requestRow{}
		}
	}
	for key, value := range lost {
		rows = append(rows, requestRow{key: []byte(key), value: value})
	}
	return rows, nil
}

// replaceLostEntries returns the rest of a lost frame, from the first of fallbacks whose entries have the indexed commit times.
// If none has them, each entry is nil and is added to lost: the state is intact, and refusing it would lose every write since this frame.
func (r *Reader) replaceLostEntries(ctx context.Context, first uint64, fallbacks []EntryReader, lost lostRequestRows) ([][]byte, error) {
	frame, err := r.findFrame(ctx, first)
	if err != nil {
		return nil, err
	}
	commitTimes := frame.commitTimes[first-frame.firstSequence:]
	last := first + uint64(len(commitTimes)) - 1
	for _, readEntries := range fallbacks {
		if entries, err := readEntries(ctx, first, last); err == nil && slices.EqualFunc(entries, commitTimes, hasCommitTime) {
			return entries, nil
		}
	}
	r.logger.Error("no reachable copy can read these entries, so the recovered shard refuses the writes that may repeat their requests", "first_sequence", first, "last_sequence", last)
	for _, commitTime := range commitTimes {
		lost.addEntry(commitTime)
	}
	return make([][]byte, len(commitTimes)), ctx.Err()
}

func hasCommitTime(encoded []byte, commitTime int64) bool {
	entry, err := logentry.Decode(encoded)
	return err == nil && entry.GetCommitTime() == commitTime
}
