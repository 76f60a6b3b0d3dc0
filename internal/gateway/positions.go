package gateway

import (
	"encoding/binary"

	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
)

// ListReceivedPositions returns the newest position of each loaded shard, which a writer may have seen acknowledged
// even if the gateway does not know that it committed. Its hash is a prefix of the entry's, and may be empty.
func (g *Gateway) ListReceivedPositions() map[uint32]*logentry.Position {
	positions := map[uint32]*logentry.Position{}
	for _, listed := range g.getShards() {
		listed.mutex.RLock()
		if listed.holder != nil {
			newest := freshness.Position{Sequence: listed.holder.Received(), Hash: listed.receivedHash}
			if base := listed.holder.Base(); base.Sequence > newest.Sequence {
				newest = base
			}
			position := &logentry.Position{Sequence: newest.Sequence}
			if newest.Hash != 0 {
				position.Hash = binary.LittleEndian.AppendUint64(nil, newest.Hash)
			}
			positions[listed.number] = position
		}
		listed.mutex.RUnlock()
	}
	return positions
}
