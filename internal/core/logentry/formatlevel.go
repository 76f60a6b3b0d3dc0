package logentry

import "encoding/binary"

// FormatLevel counts the additions to the rows that an earlier release would misapply. Each node publishes its own in the
// topology, and no such row is written until all have reached its level.
const FormatLevel = 6

// MinPeerFormatLevel is the FormatLevel of the previous release, the only one from which a rolling upgrade can start.
const MinPeerFormatLevel = 5

// unrecordedFormatLevel is the highest level of a history without a KindFormatLevel row.
const unrecordedFormatLevel = 5

// NewFormatLevelMutation returns the write of the KindFormatLevel row.
func NewFormatLevelMutation(level uint32) *Mutation {
	return &Mutation{Key: SingletonKey(KindFormatLevel), Value: binary.AppendUvarint(nil, uint64(level))}
}

// DecodeFormatLevel decodes the KindFormatLevel row. value is empty if the shard has none.
func DecodeFormatLevel(value []byte) uint32 {
	level, _ := binary.Uvarint(value)
	return max(uint32(level), unrecordedFormatLevel)
}
