package logentry

import "encoding/binary"

// NewOriginMutation returns the write of the KindOrigin row by a shard's first entry, which has commitTime.
func NewOriginMutation(commitTime int64) *Mutation {
	return &Mutation{Key: SingletonKey(KindOrigin), Value: binary.BigEndian.AppendUint64(nil, uint64(commitTime))}
}
