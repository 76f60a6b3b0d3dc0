package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
)

const (
	// maxRecentRequestBytes bounds the memory for one shard's request rows, of which the newest are kept. It suffices for
	// about 1,500 single writes per second.
	maxRecentRequestBytes = 256 << 20
	requestRowOverhead    = 64
)

// EntryReader returns another copy's encoded entries with the sequences in [first, last], or fewer of them.
type EntryReader func(ctx context.Context, first, last uint64) ([][]byte, error)

type requestRow struct{ key, value []byte }

func (r requestRow) getSize() int { return len(r.key) + len(r.value) + requestRowOverhead }

// scanRecentRequests yields, in key order, the request rows that the entries through sequence have written within
// registry.RequestRetention of the last one, since no ID expires during an outage. The index has none, so it reads those
// entries. It reads only the extent of sequence, because an earlier one can end in writes that a recovery lost, whose
// repeat must take effect.
func (r *Reader) scanRecentRequests(ctx context.Context, sequence uint64, fallbacks []EntryReader, emit func(*Version) error) error {
	rows, err := r.readRecentRequests(ctx, sequence, fallbacks)
	if err != nil {
		return fmt.Errorf("read recent request IDs: %w", err)
	}
	slices.SortFunc(rows, func(left, right requestRow) int { return bytes.Compare(left.key, right.key) })
	for _, row := range slices.CompactFunc(rows, func(left, right requestRow) bool { return bytes.Equal(left.key, right.key) }) {
		if err := emit(&Version{Key: row.key, Value: row.value, Size: len(row.value)}); err != nil {
			return err
		}
	}
	return nil
}

// readRecentRequests returns the rows in commit order.
func (r *Reader) readRecentRequests(ctx context.Context, sequence uint64, fallbacks []EntryReader) ([]requestRow, error) {
	extent := findExtent(r.GetState(), sequence)
	if extent == nil {
		return nil, nil
	}
	lastCommitTime, err := r.GetCommitTime(sequence)
	if err != nil {
		return nil, err
	}
	// Commit times are ahead of the present after a forward step of the stores' clocks, which expires no ID either.
	after, err := r.searchTime(extent.GetAfter().GetSequence(), sequence, min(lastCommitTime, r.options.Clock.Now().UnixNano())-int64(registry.RequestRetention))
	if err != nil {
		return nil, err
	}
	var rows []requestRow
	for byteCount := 0; after < sequence; {
		entries, err := r.ReadEntries(ctx, after+1)
		if isDamage(err) || errors.Is(err, ErrNotCovered) {
			entries, err = r.replaceLostEntries(ctx, after+1, fallbacks)
		}
		if err != nil {
			return nil, err
		}
		entries = entries[:min(uint64(len(entries)), sequence-after)]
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
					row := requestRow{bytes.Clone(mutation.GetKey()), bytes.Clone(mutation.GetValue())}
					rows, byteCount = append(rows, row), byteCount+row.getSize()
				}
			}
		}
		for after += uint64(len(entries)); byteCount > maxRecentRequestBytes; rows = rows[1:] {
			byteCount, rows[0] = byteCount-rows[0].getSize(), requestRow{}
		}
	}
	return rows, nil
}

// replaceLostEntries returns the rest of a lost frame, from the first of fallbacks whose entries have the indexed commit times.
// If none has them, each entry is nil: the state is intact, and refusing it would lose every write since this frame.
func (r *Reader) replaceLostEntries(ctx context.Context, first uint64, fallbacks []EntryReader) ([][]byte, error) {
	frame, err := r.findFrame(first)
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
	r.logger.Error("no reachable copy can read these entries, so a repeat of their requests may take effect again", "first_sequence", first, "last_sequence", last)
	return make([][]byte, len(commitTimes)), ctx.Err()
}

func hasCommitTime(encoded []byte, commitTime int64) bool {
	entry, err := logentry.Decode(encoded)
	return err == nil && entry.GetCommitTime() == commitTime
}
