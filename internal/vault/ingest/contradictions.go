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

// listContradictions returns this node's evidence that the described store's histories lack committed writes.
func (g *Ingester) listContradictions(description *nodepb.DescribeFeedResponse) (contradictions []*nodepb.Contradiction) {
	for _, f := range g.listFollowers() {
		if shard := f.shard.GetNumber(); int(shard) < len(description.GetShardEpochs()) {
			var replica *nodepb.FeedReplica
			if index := slices.IndexFunc(description.GetReplicas(), func(listed *nodepb.FeedReplica) bool { return listed.GetShard() == shard }); index >= 0 {
				replica = description.GetReplicas()[index]
			}
			if found := f.findContradiction(description.GetShardEpochs()[shard], replica); found != nil {
				contradictions = append(contradictions, found)
			}
		}
	}
	return contradictions
}

// findContradiction judges a store that has the shard in epoch. replica may be nil.
func (f *follower) findContradiction(epoch uint64, replica *nodepb.FeedReplica) *nodepb.Contradiction {
	f.epochs.observeEpoch(replica.GetEpoch(), f.options.Clock.Now())
	archived, latestStart := f.epochs.getEpochs()
	if archived == nil {
		return nil
	}
	if archived.Epoch != epoch {
		// An epoch is a time, but that of the stores' clocks. It cannot have started after this node archived it.
		latestStart = max(latestStart, min(archived.Epoch, uint64(archived.ReceiveTime.UnixMicro())))
	}
	found := &nodepb.Contradiction{Shard: f.shard.GetNumber(), Epoch: epoch}
	if latestStart > epoch {
		found.CommitTime = time.UnixMicro(int64(latestStart)).UnixNano()
		return found
	}
	found.Provisional = true
	if found.CommitTime = f.shard.GetUnmergedSince(epoch); found.CommitTime != 0 {
		return found
	}
	// A follower's position proves only that one replica has diverged. The state is read last, so that an epoch which
	// starts meanwhile does not pass for a fork.
	isLeaderForked := replica.GetLeading() && replica.GetEpoch() == epoch && f.shard.CheckReplicaPosition(replica.GetApplied()) != nil
	found.CommitTime = f.shard.GetHead().GetCommitTime()
	if state := f.shard.GetState(); (isLeaderForked || state.GetHeadForked()) && state.GetPendingEpoch() == nil && archived.Epoch == epoch && archived.Describes(state) {
		return found
	}
	return nil
}
