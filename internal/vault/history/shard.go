package history

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/segment"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Shard is the history of one shard. Append, AppendAfterGap, Finalize, FinalizeIfDue and AddHeadImage must not be called
// concurrently with each other. Every other method may be called at any time.
//
// Each embedded component owns its state, and they share only chain and segments. Shard's own methods are the
// operations that combine components: images, backfills, forks and policy.
//
// maintenanceMutex is locked before the mutexes of chain. Those of segments are locked last.
type Shard struct {
	shardContext
	*Reader
	*headWriter
	*expirer
	*verifier
	*holdApplier
	*foreignObjectScanner
	chain    *manifestChain
	segments *segmentStore

	// maintenanceMutex serializes the operations that change history below the head.
	maintenanceMutex sync.Mutex
	// hasUnsignedFork is set if the stores contradict the head and that could not be signed, as on a full disk.
	// The next entry from a store clears it.
	hasUnsignedFork atomic.Bool
	mergeResult     atomic.Pointer[MergeResult]
	// unfinishedImages has, as keys, the sequences of the images that are being written.
	unfinishedImages sync.Map
	// releasedHolds has, as keys, the names of the holds that an operator has released in this process.
	releasedHolds sync.Map
}

// shardContext is the constant environment of a shard's components.
type shardContext struct {
	archive  *Archive
	options  *Options
	number   uint32
	logger   *slog.Logger
	progress *jobProgress
}

// Reader answers queries about one shard's history. It is safe for concurrent use, and signs nothing.
type Reader struct {
	shardContext
	chain    *manifestChain
	segments *segmentStore
	recent   *recentPositions
	lost     lostHistory
	// abandonedBranches maps a branchQuery to its *Gap, which may be nil.
	abandonedBranches sync.Map
	// firstSequence is where the histories of rows start. It is zero except in the result of SelectHistorySince.
	firstSequence uint64
}

// GetNumber returns the shard's number.
func (r *Reader) GetNumber() uint32 { return r.number }

// GetState returns the signed state, extended by the durable entries that no manifest lists yet. The caller
// must not modify it.
func (r *Reader) GetState() *vaultpb.ShardState { return r.chain.getState() }

// newShard returns a shard whose chain continues newest at nextNumber.
func (a *Archive) newShard(number uint32, lastRecorded time.Time, newest *signedManifest, nextNumber uint64) *Shard {
	base := shardContext{archive: a, options: &a.options, number: number, logger: a.options.Logger.With("shard", number), progress: newJobProgress()}
	guard := retention.NewGuard(a.options.Clock, lastRecorded, time.Duration(newest.GetState().GetUnmeasuredClockAdvance()))
	chain := &manifestChain{shardContext: base, guard: guard, newest: newest, nextNumber: nextNumber}
	chain.publishState(func() { chain.committed = newest.GetState() })
	segments := &segmentStore{
		shardContext: base, chain: chain,
		readers: map[uint64]*segment.Reader{}, readDamage: damageReports{segments: map[uint64]*SegmentDamageError{}},
	}
	shard, recent := &Shard{shardContext: base, chain: chain, segments: segments}, new(recentPositions)
	shard.Reader = &Reader{shardContext: base, chain: chain, segments: segments, recent: recent}
	shard.headWriter = &headWriter{shardContext: base, chain: chain, segments: segments, recent: recent, appendRequests: make(chan struct{}, 1)}
	shard.expirer = &expirer{
		shardContext: base, chain: chain, segments: segments, locks: &lockExtender{shardContext: base, chain: chain, segments: segments},
		maintenanceMutex: &shard.maintenanceMutex,
	}
	shard.verifier = &verifier{shardContext: base, chain: chain, segments: segments, maintenanceMutex: &shard.maintenanceMutex}
	shard.holdApplier = &holdApplier{shardContext: base, chain: chain, segments: segments}
	shard.foreignObjectScanner = &foreignObjectScanner{shardContext: base}
	return shard
}

func (a *Archive) createShard(ctx context.Context, number uint32, clusterID string, shardCount uint32) (*Shard, error) {
	// An earlier attempt may have stored the first manifest.
	if _, err := a.options.readManifest(ctx, number, 1); err == nil {
		return a.openShard(ctx, number)
	}
	if err := a.index.deleteShard(number); err != nil {
		return nil, err
	}
	genesis := logentry.GenesisPosition(clusterID, number)
	shard := a.newShard(number, time.Time{}, &signedManifest{Manifest: &vaultpb.Manifest{State: &vaultpb.ShardState{
		ClusterId: clusterID, ShardCount: shardCount, FirstManifest: 1, Retention: int64(retention.Minimum),
		Extents: addExtent(nil, genesis, genesis),
		Images:  []*vaultpb.Image{{Position: genesis, CreateTime: a.options.Clock.Now().UnixNano()}},
	}}}, 1)
	return shard, shard.chain.commitState(ctx, func(*vaultpb.ShardState) error { return nil })
}
