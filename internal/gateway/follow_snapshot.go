package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// snapshotChunkTimeout abandons a replica that has stopped sending.
	snapshotChunkTimeout  = 10 * time.Second
	snapshotRetryInterval = 100 * time.Millisecond
	// sameZoneAttemptCount attempts wait for a replica in the gateway's zone, which may be starting too. A
	// snapshot from another zone can take several times as long.
	sameZoneAttemptCount = 20
	// stalledSourceAvoidance is how long other replicas are preferred after a timeout. A store with a stalled disk still answers pings.
	stalledSourceAvoidance = time.Minute
)

// snapshotLoader fills the shards' indexes from the replicas. slots bounds the loads in progress.
type snapshotLoader struct {
	*router
	slots     *semaphore.Weighted
	loadCount prometheus.Counter
	// stallTimes has the time.Time of the last snapshotChunkTimeout, by store ID.
	stallTimes sync.Map
}

// keepLoaded loads the shard's checkpoint or a snapshot, and loads a new snapshot whenever the shard asks for it.
func (l *snapshotLoader) keepLoaded(ctx context.Context, target *shard) {
	defer target.stop()
	for isLoaded := l.resumeFromCheckpoint(ctx, target); ctx.Err() == nil; isLoaded = false {
		for attempt := 0; !isLoaded && waitBeforeAttempt(ctx, attempt); attempt++ {
			var retryDelay time.Duration
			if isLoaded, retryDelay = l.tryLoad(ctx, target, attempt); retryDelay > 0 {
				wakeup.Sleep(ctx, retryDelay)
			}
		}
		select {
		case <-target.reloadSignal:
			if wakeup.Sleep(ctx, snapshotRetryInterval); target.isOversized.Load() {
				wakeup.Sleep(ctx, minOversizedRetryDelay)
			}
		case <-ctx.Done():
		}
	}
}

// waitBeforeAttempt returns false if ctx has ended.
func waitBeforeAttempt(ctx context.Context, attempt int) bool {
	return ctx.Err() == nil && (attempt == 0 || wakeup.Sleep(ctx, snapshotRetryInterval))
}

// tryLoad selects the source only once it has a slot, because the loads before it may find a store stalled.
func (l *snapshotLoader) tryLoad(ctx context.Context, target *shard, attempt int) (isLoaded bool, retryDelay time.Duration) {
	if l.slots.Acquire(ctx, 1) != nil {
		return false, 0
	}
	defer l.slots.Release(1)
	sources := l.listSources(target, attempt)
	if l.isStopped(target) || len(sources) == 0 {
		return false, 0
	}
	source, startTime := sources[attempt%len(sources)], time.Now()
	err := l.loadSnapshot(ctx, target, source)
	if err != nil {
		l.options.Logger.Debug("snapshot load failed", "shard", target.number, "store_id", source.storeID, "error", err)
	}
	if errors.Is(err, errOversizedIndex) {
		retryDelay = max(oversizedRetryFactor*time.Since(startTime), minOversizedRetryDelay)
	}
	return err == nil, retryDelay
}

func (l *snapshotLoader) listSources(target *shard, attempt int) []*session {
	// Only the leader's snapshot can show that its history lacks what this gateway has received. The replica that gave a
	// snapshot which was too old may still be behind the leader's log.
	if leader := target.leader.Load(); leader != nil && (target.hasDiverged.Load() || target.isSnapshotTooOld.Load()) {
		return []*session{leader.session}
	}
	replicas := l.listReplicas(target)
	if others := slices.DeleteFunc(slices.Clone(replicas), l.hasStalled); len(others) > 0 && len(others) < len(replicas) {
		return others
	} else if len(others) > 0 && attempt < sameZoneAttemptCount && l.hasReplicaInZone(target) {
		return slices.DeleteFunc(replicas, func(replica *session) bool { return replica.zone != l.options.Zone })
	}
	return replicas
}

func (l *snapshotLoader) recordStall(source *session) { l.stallTimes.Store(source.storeID, time.Now()) }

func (l *snapshotLoader) hasStalled(source *session) bool {
	stallTime, found := l.stallTimes.Load(source.storeID)
	return found && time.Since(stallTime.(time.Time)) < stalledSourceAvoidance
}

func (l *snapshotLoader) hasReplicaInZone(target *shard) bool {
	return slices.ContainsFunc(l.options.Topology.Get().GetShards()[target.number].GetStoreIds(), func(storeID uint64) bool {
		node, _ := l.options.Topology.NodeByStoreID(storeID)
		return node.GetZone() == l.options.Zone
	})
}

func (l *snapshotLoader) loadSnapshot(ctx context.Context, target *shard, source *session) error {
	start := time.Now()
	loaded := index.New(uint32(len(l.getShards())))
	observed, epoch := target.getObservedHistory()
	isExcluded := false
	defer target.loadingBytes.Store(0)
	position, err := l.readSnapshot(ctx, source, target, loaded, func(first *nodepb.SnapshotChunk) error {
		if isExcluded = observed.isExcludedBy(first); !isExcluded && first.GetPosition().GetSequence() < observed.sequence {
			return fmt.Errorf("snapshot has sequence=%d, expected at least %d", first.GetPosition().GetSequence(), observed.sequence)
		}
		return nil
	})
	if err == nil && isExcluded && loaded.GetEpoch() == epoch {
		l.reportContradiction(target.number, epoch, observed.getPosition())
		err = fmt.Errorf("the stores' history lacks committed sequence=%d", observed.sequence)
	}
	if err != nil {
		loaded.Free()
		return err
	}
	tokenCount := loaded.ComputeStatistics().TokenCount
	base := freshness.Position{Sequence: position.GetSequence(), Hash: logentry.ShortenHash(position.GetHash())}
	if err := target.install(loaded, freshness.HolderID(rand.Uint64()), base, position.GetCommitTime()); err != nil {
		loaded.Free()
		return err
	}
	l.options.Logger.Info("loaded validity snapshot", "shard", target.number, "store_id", source.storeID,
		"sequence", position.GetSequence(), "token_count", tokenCount, "duration", time.Since(start))
	l.loadCount.Inc()
	return nil
}

// readSnapshot applies a replica's validity rows to the index and returns their position. It stops if checkFirst fails.
func (l *snapshotLoader) readSnapshot(ctx context.Context, source *session, target *shard, loaded *index.Index, checkFirst func(*nodepb.SnapshotChunk) error) (*logentry.Position, error) {
	client, err := source.dial(transport.LaneBulk)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(snapshotChunkTimeout, func() {
		l.recordStall(source)
		cancel()
	})
	defer watchdog.Stop()
	now := l.readEarliestTime()
	request := &nodepb.SnapshotRequest{Shard: target.number, ExpiredThrough: uint32(index.ComputeStartHorizon(now))}
	stream, err := client.ReadValiditySnapshot(ctx, request)
	if err != nil {
		return nil, err
	}
	chunk, err := stream.Recv()
	if err == nil {
		err = checkFirst(chunk)
	}
	if err != nil {
		return nil, err
	}
	position := chunk.GetPosition()
	loaded.StartHorizon(now, position.GetSequence())
	var change index.Change
	applyRow := func(key, value []byte) error {
		err := change.DecodeRow(key, value)
		if err == nil {
			loaded.ApplySnapshotRow(&change)
		}
		return err
	}
	for ; err == nil; chunk, err = stream.Recv() {
		watchdog.Reset(snapshotChunkTimeout)
		if chunk.GetOmitsExpiredRows() {
			loaded.RecordOmittedRows()
		}
		if err := logentry.UnpackRows(chunk.GetPackedRows(), applyRow); err != nil {
			return nil, fmt.Errorf("snapshot at sequence=%d: %w", position.GetSequence(), err)
		}
		if err := l.chargeLoad(target, int64(loaded.GetChargedBytes())); err != nil {
			return nil, err
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	loaded.FinishSnapshot()
	return position, l.chargeLoad(target, int64(loaded.GetChargedBytes()))
}
