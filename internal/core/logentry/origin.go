package logentry

import "encoding/binary"

// NewOriginMutation returns the write of the KindOrigin row by a shard's first entry, which has commitTime.
func NewOriginMutation(commitTime int64) *Mutation {
	return &Mutation{Key: SingletonKey(KindOrigin), Value: binary.BigEndian.AppendUint64(nil, uint64(commitTime))}
}

// DecodeOrigin returns the commit time in the value of a KindOrigin row, or zero if it is absent.
func DecodeOrigin(value []byte) (commitTime int64) {
	_, _ = binary.Decode(value, binary.BigEndian, &commitTime) // A short value leaves it zero.
	return commitTime
}
