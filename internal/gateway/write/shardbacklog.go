package write

import (
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/admission/backlog"
	"github.com/tessaly/registry/internal/admission/budget"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/gateway/admit"
)

const (
	// shardBacklogTimeout limits a shard's standing queue of single writes to 500 ms of its throughput.
	shardBacklogTimeout = 2 * time.Second
	// maxSteadyShardLatency is half of the time after which the Go client tries another gateway.
	maxSteadyShardLatency = time.Second
	// minShardBacklog is the number of single writes that may always wait for one shard.
	minShardBacklog = 32
)

// shardBacklog is the writes that wait for one shard, apart from revocations. Its limits keep a slow shard from
// using up the memory that the writes to all shards share. See journal/overload.md.
type shardBacklog struct {
	byteCount atomic.Int64
	// singleCount and singles cover the writes that batchLimits does not. A large batch can be slow without any queue.
	singleCount atomic.Int64
	singles     backlog.Limiter
	// waiting includes the revocations.
	waiting waitingWrites
}

func newShardBacklog() *shardBacklog {
	return &shardBacklog{singles: backlog.Limiter{Timeout: shardBacklogTimeout, MinLimit: minShardBacklog, MaxSteadyLatency: maxSteadyShardLatency}}
}

// backlogShare is the part of a request that one shardBacklog counts. The zero value counts nothing and is never refused.
type backlogShare struct {
	byteCount int64
	isSingle  bool
}

// enterBacklog counts a write until leaveBacklog, or refuses it. A shard may hold as much of one connection's
// share of the write budget as all shards together leave free, so however many of them stall, the others keep a part.
func (a *admission) enterBacklog(target *shard, share backlogShare) error {
	waiting := target.backlog
	switch {
	case share.byteCount > 0 && waiting.byteCount.Load() >= budget.ComputeConnectionLimit(admit.WriteBudgetBytes)-a.forwardedBytes.Load():
		return apierror.NewShardOverloaded(target.number, "the writes that wait for it have used up its share of the gateway's memory")
	case share.isSingle && !waiting.singles.Allows(waiting.singleCount.Load()+1):
		return apierror.NewShardOverloaded(target.number, "it commits more slowly than writes arrive")
	}
	a.addToBacklog(waiting, share, 1)
	return nil
}

func (a *admission) leaveBacklog(target *shard, share backlogShare, isAnswered bool, latency time.Duration) {
	a.addToBacklog(target.backlog, share, -1)
	if share.isSingle && isAnswered {
		target.backlog.singles.ObserveAnswers(1, latency)
	}
}

func (a *admission) addToBacklog(waiting *shardBacklog, share backlogShare, sign int64) {
	waiting.byteCount.Add(sign * share.byteCount)
	a.forwardedBytes.Add(sign * share.byteCount)
	if share.isSingle {
		waiting.singleCount.Add(sign)
	}
}

// tick prolongs the limiter's interval until it has an answer. A slow shard commits in bursts, and its throughput
// would be overestimated without the pauses between them.
func (b *shardBacklog) tick(now time.Duration) {
	b.waiting.recordTick()
	if count := b.singleCount.Load(); count == 0 || b.singles.HasAnswers() {
		b.singles.Update(now, count)
	}
}
