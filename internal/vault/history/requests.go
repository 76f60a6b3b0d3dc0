package history

import (
	"bytes"
	"context"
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

type requestRow struct{ key, value []byte }

func (r requestRow) getSize() int { return len(r.key) + len(r.value) + requestRowOverhead }

// scanRecentRequests yields, in key order, the request rows that the entries through sequence have written within
// registry.RequestRetention of the last one, since no ID expires during an outage. The index has none, so it reads those
// entries. It reads only the extent of sequence, because an earlier one can end in writes that a recovery lost, whose
// repeat must take effect.
func (r *Reader) scanRecentRequests(ctx context.Context, sequence uint64, emit func(*Version) error) error {
	rows, err := r.readRecentRequests(ctx, sequence)
	if err != nil && ctx.Err() == nil {
		// The rest of the state may be intact, and a recovery must not wait for these rows.
		r.logger.Warn("could not read all recent request IDs, so a repeated write may take effect again", "error", err)
	} else if err != nil {
		return err
	}
	slices.SortFunc(rows, func(left, right requestRow) int { return bytes.Compare(left.key, right.key) })
	for _, row := range slices.CompactFunc(rows, func(left, right requestRow) bool { return bytes.Equal(left.key, right.key) }) {
		if err := emit(&Version{Key: row.key, Value: row.value, Size: len(row.value)}); err != nil {
			return err
		}
	}
	return nil
}

// readRecentRequests returns the rows in commit order. With an error, it returns those that it has read.
func (r *Reader) readRecentRequests(ctx context.Context, sequence uint64) ([]requestRow, error) {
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
		if err != nil {
			return rows, err
		}
		entries = entries[:min(uint64(len(entries)), sequence-after)]
		for _, encoded := range entries {
			entry, err := logentry.Decode(encoded)
			if err != nil {
				return rows, err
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
