package indexfile

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// filterPolicy has many bits per row, because a row's history probes every file of its shard.
	filterPolicy = bloom.FilterPolicy(16)
	// rowsPerPartition makes a probe read about one block.
	rowsPerPartition = 2048
)

// RowHash identifies a group of records in the files' Bloom filters.
type RowHash [8]byte

// HashRow returns the hash of the prefix that the keys of a row's records share.
func HashRow(prefix []byte) (hash RowHash) {
	binary.BigEndian.PutUint64(hash[:], xxhash.Sum64(prefix))
	return hash
}

func (h RowHash) selectPartition(partitionCount int) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(h[:])) * uint64(partitionCount) >> 32)
}

func encodePartitionKey(partition uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{0xff, 0xff}, partition)
}

// addFilter adds one record for each partition of the filter.
func (b *Builder) addFilter() (partitionCount uint32) {
	slices.SortFunc(b.rowHashes, func(left, right RowHash) int {
		return cmp.Compare(binary.BigEndian.Uint64(left[:]), binary.BigEndian.Uint64(right[:]))
	})
	b.rowHashes = slices.Compact(b.rowHashes)
	writers := make([]sstable.FilterWriter, len(b.rowHashes)/rowsPerPartition+1)
	for partition := range writers {
		writers[partition] = filterPolicy.NewWriter(sstable.TableFilter)
	}
	for index, hash := range b.rowHashes {
		writers[hash.selectPartition(len(writers))].AddKey(b.rowHashes[index][:])
	}
	for partition, writer := range writers {
		b.AddRecord(encodePartitionKey(uint32(partition)), writer.Finish(nil))
	}
	return uint32(len(writers))
}

// MayContainRow is false only if Builder.AddRow was not called with hash. It performs no I/O: isKnown is false until
// LoadFilter has read the partition of hash.
func (f *File) MayContainRow(hash RowHash) (mayContain, isKnown bool) {
	filter := f.filters[hash.selectPartition(len(f.filters))].Load()
	return filter == nil || filterPolicy.MayContain(sstable.TableFilter, *filter, hash[:]), filter != nil
}

// LoadFilter caches the partition of the filter that has hash.
func (f *File) LoadFilter(ctx context.Context, hash RowHash) error {
	partition := hash.selectPartition(len(f.filters))
	filter, err := f.GetValue(ctx, encodePartitionKey(partition))
	if filter != nil {
		f.cache.addFilter(&f.filters[partition], filter)
	}
	return err
}
