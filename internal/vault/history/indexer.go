package history

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// activityPrefixDepth is the number of leading name components by which activity is counted.
const activityPrefixDepth = 2

const (
	recordBufferSize = 16 << 10
	// batchRecordOverhead bounds what a Pebble batch adds to a key and a value.
	batchRecordOverhead = 16
	// maxRetainedBatchSize lets Pebble reuse the batch of a full frame, which exceeds its default of 1 MiB.
	maxRetainedBatchSize = 4 << 20
)

// IsIndexed reports whether rows of a kind are part of the vault's state and images. The others mean nothing
// outside the cluster that wrote them, and some are removed by range deletes, so only the entries keep them.
func IsIndexed(kind logentry.Kind) bool {
	switch kind {
	case logentry.KindRequest, logentry.KindQuota, logentry.KindRoster, logentry.KindSweepCursor,
		logentry.KindRestoreFences, logentry.KindRestoreJob, logentry.KindFencedWrite:
		return false
	default:
		return true
	}
}

// hasProvenance reports whether the versions of a kind record their time, principal and operation, which is a third
// of a record. Documents and markers are written together with a row that has them.
func hasProvenance(kind logentry.Kind) bool {
	return !logentry.IsDocument(kind) && kind != logentry.KindTokenMarker
}

// decodedFrame is a frame with its entries, or with none if it is part of an image.
type decodedFrame struct {
	segment.Frame
	entries []*logentry.Entry
}

// frameIndexer derives the index records of one frame. The same frame always gives the same bytes, which
// lets Verify compare the index with the signed data.
type frameIndexer struct {
	// valueCipher is nil for an index file, which is encrypted as a whole.
	valueCipher cipher.AEAD
	header      *vaultpb.SegmentHeader
	records     []indexRecord
	// buffer is the unused rest of the allocation that the records' bytes are cut from.
	buffer, key, plaintext []byte
}

type indexRecord struct {
	key, value []byte
	offset     uint32
}

// deriveRecords returns a frame's records in key order, in which Pebble writes and reads them fastest. Of an entry's
// mutations of one row, only the last has a record.
func deriveRecords(valueCipher cipher.AEAD, header *vaultpb.SegmentHeader, frame decodedFrame) ([]indexRecord, error) {
	indexer := frameIndexer{valueCipher: valueCipher, header: header, records: make([]indexRecord, 0, 2*len(frame.Items))}
	if err := indexer.deriveFrameRecords(frame); err != nil {
		return nil, err
	}
	slices.SortFunc(indexer.records, func(left, right indexRecord) int {
		return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(right.offset, left.offset))
	})
	return slices.CompactFunc(indexer.records, func(left, right indexRecord) bool { return bytes.Equal(left.key, right.key) }), nil
}

// indexFrame writes the records of a frame to the local index in one batch.
func (s *segmentStore) indexFrame(header *vaultpb.SegmentHeader, frame decodedFrame) error {
	x := s.archive.index
	records, err := deriveRecords(x.cipher, header, frame)
	if err = cmp.Or(err, x.checkWritable()); err != nil {
		return err
	}
	size := 0
	for _, record := range records {
		size += len(record.key) + len(record.value) + batchRecordOverhead
	}
	s.unfiledRecordBytes.Add(int64(size))
	x.flushPacer.RecordCommit(size)
	batch := x.database.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(maxRetainedBatchSize))
	defer func() { _ = batch.Close() }()
	for _, record := range records {
		if err := batch.Set(record.key, record.value, nil); err != nil {
			return err
		}
	}
	if len(frame.entries) > 0 {
		first := frame.entries[0].GetSequence()
		if err := x.deleteFrameRecords(batch, header.GetShard(), first, first+uint64(len(frame.entries))-1); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// deleteFrameRecords deletes the frames that end in [start, end). A lost segment leaves such records, with
// other boundaries than the frames that replace it.
func (x *index) deleteFrameRecords(batch *pebble.Batch, shard uint32, start, end uint64) error {
	if start == end {
		return nil
	}
	iterator, err := x.newIterator(encodeNumberKey(shard, tableFrames, start), encodeNumberKey(shard, tableFrames, end))
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		last := binary.BigEndian.Uint64(iterator.Key()[tablePrefixSize:])
		err = errors.Join(batch.Delete(iterator.Key(), nil), batch.Delete(encodeNumberKey(shard, tableActivity, last), nil))
	}
	return errors.Join(err, iterator.Close())
}

func (f *frameIndexer) deriveFrameRecords(frame decodedFrame) error {
	if len(frame.entries) == 0 {
		return f.deriveImageRecords(frame.Frame)
	}
	times := &vaultpb.FrameRecord{CommitTimeDeltas: make([]int64, len(frame.entries))}
	var previousTime int64
	for index, entry := range frame.entries {
		times.CommitTimeDeltas[index], previousTime = entry.GetCommitTime()-previousTime, entry.GetCommitTime()
		f.deriveEntryRecords(entry, frame.Items[index], frame.ReceiptTime)
	}
	// Both locations lie in the frame's header, where no row key can.
	last := frame.entries[len(frame.entries)-1].GetSequence()
	f.emitRecord(encodeNumberKey(f.header.GetShard(), tableFrames, last), frame.Offset, mustMarshal(times))
	f.emitRecord(encodeNumberKey(f.header.GetShard(), tableActivity, last), frame.Offset+1, mustMarshal(summarizeActivity(frame.entries)))
	return nil
}

func (f *frameIndexer) deriveEntryRecords(entry *logentry.Entry, item segment.Item, receiptTime int64) {
	operations, remaining, name := entry.GetOperations(), uint32(0), ""
	record := &vaultpb.VersionRecord{CommitTime: entry.GetCommitTime(), ReceiptDelay: receiptTime - entry.GetCommitTime(), Principal: entry.GetPrincipal()}
	for _, mutation := range entry.GetMutations() {
		for ; remaining == 0 && len(operations) > 0; operations = operations[1:] {
			record.Operation, remaining, name = operations[0].GetType(), operations[0].GetMutationCount(), operations[0].GetName()
		}
		if remaining == 0 {
			record.Operation, name = logentry.OperationType_OPERATION_TYPE_UNSPECIFIED, ""
		} else {
			remaining--
		}
		if mutation.GetType() != logentry.MutationType_MUTATION_TYPE_DELETE_RANGE {
			record.Deleted = mutation.GetType() == logentry.MutationType_MUTATION_TYPE_DELETE
			f.emitVersion(item, mutation.GetKey(), mutation.GetValue(), stampEntry(entry.GetSequence()), record)
		}
		if mutation.GetType() == logentry.MutationType_MUTATION_TYPE_PUT {
			f.emitRevocation(item, mutation.GetKey(), name, stampEntry(entry.GetSequence()))
		}
	}
}

func (f *frameIndexer) deriveImageRecords(frame segment.Frame) error {
	position := f.header.GetAfter()
	record := &vaultpb.VersionRecord{CommitTime: position.GetCommitTime(), ReceiptDelay: frame.ReceiptTime - position.GetCommitTime()}
	for _, item := range frame.Items {
		row, err := decodeImageRow(f.header.GetId(), item)
		if err != nil {
			return err
		}
		f.emitVersion(item, row.GetKey(), row.GetValue(), stampImage(position.GetSequence()), record)
	}
	return nil
}

// emitVersion adds the record of a row's value and of write, which has none. rowKey and rowValue alias item.Data.
func (f *frameIndexer) emitVersion(item segment.Item, rowKey, rowValue []byte, at stamp, write *vaultpb.VersionRecord) {
	kind := logentry.KindOf(rowKey)
	if !IsIndexed(kind) {
		return
	}
	record := vaultpb.VersionRecord{Deleted: write.GetDeleted(), Value: rowValue}
	if hasProvenance(kind) {
		record.CommitTime, record.ReceiptDelay, record.Principal, record.Operation = write.GetCommitTime(), write.GetReceiptDelay(), write.GetPrincipal(), write.GetOperation()
	}
	if logentry.IsDocument(kind) && len(rowValue) > 0 {
		digest := logentry.ComputeDigest(rowValue)
		record.Value, record.DocumentOffset, record.DocumentSize, record.DocumentDigest = nil, findOffset(item, rowValue), uint32(len(rowValue)), digest[:]
	}
	size := record.SizeVT()
	f.plaintext = slices.Grow(f.plaintext[:0], size)[:size]
	_, _ = record.MarshalToSizedBufferVT(f.plaintext) // The generated encoder has no failure case.
	f.key = binary.BigEndian.AppendUint64(appendRowPrefix(f.key[:0], f.header.GetShard(), rowKey), uint64(at))
	f.emitRecord(f.key, findOffset(item, rowKey), f.plaintext)
}

func (f *frameIndexer) emitRecord(key []byte, offset uint32, plaintext []byte) {
	if size := len(key) + locationSize + len(plaintext) + tagSize; size > cap(f.buffer) {
		f.buffer = make([]byte, 0, max(size, recordBufferSize))
	}
	encoded := appendValue(f.valueCipher, append(f.buffer, key...), key, location{f.header.GetId(), offset}, plaintext)
	f.records, f.buffer = append(f.records, indexRecord{encoded[:len(key)], encoded[len(key):], offset}), encoded[len(encoded):]
}

// findOffset returns the segment offset of field, a non-empty subslice of item.Data.
func findOffset(item segment.Item, field []byte) uint32 {
	start := cap(item.Data) - cap(field)
	if &item.Data[start] != &field[0] {
		panic(fmt.Sprintf("find field offset: field does not alias the item at offset=%d", item.Offset))
	}
	return item.Offset + uint32(start)
}

func summarizeActivity(entries []*logentry.Entry) *vaultpb.ActivityRecord {
	type activityKey struct {
		second            int64
		operation         logentry.OperationType
		principal, prefix string
	}
	record, activities := new(vaultpb.ActivityRecord), map[activityKey]*vaultpb.Activity{}
	for _, entry := range entries {
		for _, operation := range entry.GetOperations() {
			key := activityKey{entry.GetCommitTime() / int64(time.Second), operation.GetType(), entry.GetPrincipal(), truncateName(operation.GetName())}
			activity := activities[key]
			if activity == nil {
				activity = &vaultpb.Activity{FirstCommitTime: entry.GetCommitTime(), Operation: key.operation, Principal: key.principal, Prefix: key.prefix}
				activities[key], record.Activities = activity, append(record.Activities, activity)
			}
			activity.OperationCount++
			activity.MutationCount += uint64(operation.GetMutationCount())
		}
	}
	return record
}

func truncateName(name string) string {
	end := 0
	for range activityPrefixDepth {
		end += strings.IndexByte(name[end:], '/') + 1
	}
	return name[:end]
}
