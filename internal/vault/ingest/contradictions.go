package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// knownEpochs holds the epochs of one shard that this node has seen. It is safe for concurrent use.
type knownEpochs struct {
	mutex sync.Mutex
	// archived is nil until it has been read.
	archived *history.ArchivedEpoch
	// described is the latest epoch of a store's replica since archived.Epoch changed. No operator may have opened it yet.
	described uint64
}

// readArchivedEpoch keeps the reads of the object store out of the polls.
func (f *follower) readArchivedEpoch(ctx context.Context) error {
	previous, _ := f.epochs.getEpochs()
	if previous.Describes(f.shard.GetState()) {
		return nil
	}
	archived, err := f.shard.ReadArchivedEpoch(ctx)
	if archived == nil {
		return err
	}
	f.epochs.mutex.Lock()
	defer f.epochs.mutex.Unlock()
	if f.epochs.archived = archived; previous != nil && previous.Epoch != archived.Epoch {
		f.epochs.described = 0
	}
	return nil
}

func (k *knownEpochs) getEpochs() (archived *history.ArchivedEpoch, described uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.archived, k.described
}

// observeEpoch ignores an epoch from clocks that are ahead, which would count as later than the recoveries that follow it.
func (k *knownEpochs) observeEpoch(epoch uint64, now time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if epoch <= uint64(now.UnixMicro()) {
		k.described = max(k.described, epoch)
	}
}

// addEvidence completes request with this node's evidence that the described store's histories lack committed writes.
func (g *Ingester) addEvidence(request *nodepb.AcknowledgeArchiveRequest, description *nodepb.DescribeFeedResponse) *nodepb.AcknowledgeArchiveRequest {
	request.CopyCount = g.countCopies()
	followers := g.listFollowers()
	for shard := range request.GetHeads() {
		if int(shard) >= len(description.GetShardEpochs()) {
			continue
		}
		var found *nodepb.Contradiction
		var replica *nodepb.FeedReplica
		if index := slices.IndexFunc(description.GetReplicas(), func(listed *nodepb.FeedReplica) bool { return listed.GetShard() == shard }); index >= 0 {
			replica = description.GetReplicas()[index]
		}
		isCompared := false
		if index := slices.IndexFunc(followers, func(f *follower) bool { return f.shard.GetNumber() == shard }); index >= 0 {
			found, isCompared = followers[index].findContradiction(description.GetShardEpochs()[shard], replica)
			if archived, _ := followers[index].epochs.getEpochs(); archived.Describes(followers[index].shard.GetState()) &&
				archived.Epoch != description.GetShardEpochs()[shard] {
				request.OtherEpochShards = append(request.OtherEpochShards, shard)
			}
		}
		if found != nil {
			request.Contradictions = append(request.Contradictions, found)
		} else if !isCompared {
			request.UncomparedShards = append(request.UncomparedShards, shard)
		}
	}
	return request
}

// countCopies relies on each copy having one owner of shard 0.
func (g *Ingester) countCopies() uint32 {
	return 1 + uint32(len(slices.DeleteFunc(slices.Clone(g.options.Peers), func(peer Peer) bool { return !peer.OwnsShard(0) })))
}

// findContradiction judges a store that has the shard in epoch. replica may be nil. isCompared is false if an earlier process
// may have found evidence that this one has not looked for yet.
func (f *follower) findContradiction(epoch uint64, replica *nodepb.FeedReplica) (found *nodepb.Contradiction, isCompared bool) {
	f.epochs.observeEpoch(replica.GetEpoch(), f.options.Clock.Now())
	archived, latestStart := f.epochs.getEpochs()
	if archived == nil {
		return nil, false
	}
	if archived.Epoch != epoch {
		latestStart = max(latestStart, archived.GetLatestStart())
	}
	found = &nodepb.Contradiction{Shard: f.shard.GetNumber(), Epoch: epoch}
	if latestStart > epoch {
		found.CommitTime = time.UnixMicro(int64(latestStart)).UnixNano()
		return found, true
	}
	merge, head := f.shard.GetMergeResult(), f.shard.GetHead()
	if found.Provisional, isCompared = true, epoch == 0 || merge.Recovery.GetEpoch() == epoch; merge.IsRefused && merge.Recovery.GetEpoch() == epoch {
		found.CommitTime = max(merge.Recovery.GetMissingSince(), 1)
		return found, true
	}
	// A follower's position proves only that one replica has diverged. The leader's proves nothing once it has passed the head.
	if replica.GetLeading() && replica.GetEpoch() == archived.Epoch && f.shard.CheckReplicaPosition(replica.GetApplied()) != nil {
		f.forkedSequence.Store(head.GetSequence())
	}
	// The state is read last, so that an epoch which starts meanwhile does not pass for a fork.
	state := f.shard.GetState()
	if found.CommitTime = f.findForkTime(state, archived); found.GetCommitTime() != 0 && archived.Epoch == epoch && archived.Describes(state) {
		return found, true
	}
	return nil, isCompared
}
