package follow

import (
	"github.com/tessaly/registry/internal/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/storepb"
)

// maxTailBytes bounds the memory that one shard's recent entries retain.
const maxTailBytes = 32 << 20

// record is what the stream needs of one committed entry.
type record struct {
	sequence   uint64
	commitTime int64
	// change is nil if the entry has no validity changes. Streams share it, so it never changes.
	change       *nodepb.ValidityChange
	messageBytes int
	// retainedBytes counts documents too, because the change aliases the encoded entry.
	retainedBytes int
}

func buildRecord(entry *logentry.Entry) record {
	result := record{sequence: entry.GetSequence(), commitTime: entry.GetCommitTime(), retainedBytes: storepb.EstimateMemoryBytes(entry)}
	var mutations []*logentry.Mutation
	for _, mutation := range entry.GetMutations() {
		if mutation.AffectsValidity() {
			mutations = append(mutations, mutation)
		}
	}
	if len(mutations) > 0 {
		result.change = &nodepb.ValidityChange{Sequence: entry.GetSequence(), Mutations: mutations}
		result.messageBytes = result.change.SizeVT()
	}
	return result
}

func buildRecords(entries []*logentry.Entry) []record {
	records := make([]record, len(entries))
	for index, entry := range entries {
		records[index] = buildRecord(entry)
	}
	return records
}

// tail holds the newest consecutive records, up to maxTailBytes but at least the last one.
type tail struct {
	records   []record
	byteCount int
}

func (t *tail) append(records []record) {
	for _, added := range records {
		t.byteCount += added.retainedBytes
	}
	t.records = append(t.records, records...)
	for t.byteCount > maxTailBytes && len(t.records) > 1 {
		t.byteCount -= t.records[0].retainedBytes
		t.records[0] = record{}
		t.records = t.records[1:]
	}
}

// findRecordsAfter returns the consecutive records that follow sequence, or none if the record directly
// after it is not among them.
func findRecordsAfter(records []record, sequence uint64) []record {
	if len(records) == 0 || sequence+1 < records[0].sequence || sequence >= records[len(records)-1].sequence {
		return nil
	}
	return records[sequence+1-records[0].sequence:]
}
