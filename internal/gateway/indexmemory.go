package gateway

import (
	"github.com/tessaly/registry/internal/nodepb"
)

// measureIndexUsage returns nil while the shard is not loaded.
func (s *shard) measureIndexUsage() *nodepb.IndexUsage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.holder == nil {
		return nil
	}
	return &nodepb.IndexUsage{Sequence: s.holder.Base().Sequence, ByteCount: uint64(s.index.GetChargedBytes())}
}

// releaseRevokedLists takes one step of the search for revoked tokens in each shard that uses half of its limit. A step
// delays the shard's checks, so the other shards leave those lists until the tokens expire.
func (g *Gateway) releaseRevokedLists() {
	limitBytes := g.options.Topology.GetShardIndexLimit()
	for _, searched := range g.getShards() {
		searched.mutex.RLock()
		isDue := limitBytes > 0 && searched.index != nil && searched.index.NeedsListRelease(int(limitBytes/2))
		searched.mutex.RUnlock()
		if isDue {
			searched.mutex.Lock()
			if searched.index != nil {
				searched.index.ReleaseRevokedLists()
			}
			searched.mutex.Unlock()
		}
	}
}

// measureIndexLimitRatio returns the used part of the fullest shard's limit.
func (g *Gateway) measureIndexLimitRatio() (ratio float64) {
	if limitBytes := g.options.Topology.GetShardIndexLimit(); limitBytes > 0 {
		for _, measured := range g.getShards() {
			ratio = max(ratio, float64(measured.measureIndexUsage().GetByteCount())/float64(limitBytes))
		}
	}
	return ratio
}
