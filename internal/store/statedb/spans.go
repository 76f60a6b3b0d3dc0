package statedb

import (
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessaly/registry/internal/core/logentry"
)

// minShardFlushBytes is the least part of a memtable per shard at which a shard's spans get files of their own. Each costs an fsync.
const minShardFlushBytes = 2 << 20

// spanPolicy ends table files at three keys of each shard: before its documents, before its markers, and after those.
//
// Pebble counts a document toward the size of its level, although no compaction rewrites it, so documents pass through the levels
// many times faster than other rows. In a shared file they would take those along. New markers follow all older ones, whose files
// then overlap no flush. See journal/write-amplification.md. It is safe for concurrent use.
type spanPolicy struct {
	maxShardCount int

	mutex sync.Mutex
	// shards has those that were written since the database was opened, and not removed.
	shards map[uint32]struct{}
}

func newSpanPolicy(memTableBytes int64) *spanPolicy {
	return &spanPolicy{maxShardCount: int(memTableBytes / minShardFlushBytes), shards: make(map[uint32]struct{})}
}

func (p *spanPolicy) addShard(shard uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shards[shard] = struct{}{}
}

func (p *spanPolicy) removeShard(shard uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.shards, shard)
}

func (p *spanPolicy) hasTooManyShards() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.shards) > p.maxShardCount
}

// findSpan is a pebble.SpanPolicyFunc. Only documents go to blob files, since a leader reads the other rows.
func (p *spanPolicy) findSpan(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if len(start) <= shardPrefixSize || start[0] == formatVersionKey[0] || p.hasTooManyShards() {
		return pebble.SpanPolicy{}, nil, nil
	}
	shard, endKind := uint32(binary.BigEndian.Uint16(start)), logentry.KindAccountDocument
	policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	switch kind := logentry.KindOf(start[shardPrefixSize:]); {
	case kind > logentry.KindTokenMarker:
		shard++
	case kind == logentry.KindTokenMarker:
		endKind = kind + 1
	case kind >= logentry.KindAccountDocument:
		policy.ValueStoragePolicy, endKind = pebble.ValueStorageDefault, logentry.KindTokenMarker
	}
	return policy, appendKey(nil, shard, logentry.SingletonKey(endKind)), nil
}
