// Package ingest fills a vault node's archive. It only pulls: from the stores, and from other copies when the
// stores lack an entry.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// Peer is a node of another copy.
type Peer struct {
	Name      string
	Client    vaultpb.PeerServiceClient
	OwnsShard func(shard uint32) bool
}

// Options configures an Ingester.
type Options struct {
	Archive *history.Archive
	Stores  *Stores
	Peers   []Peer
	Clock   retention.Clock
	Logger  *slog.Logger
	// FlushInterval is how long entries wait for their fsync. It also paces polls, retries and repairs.
	FlushInterval time.Duration
	ImageInterval time.Duration
	// VerifyInterval is the time over which each shard's finalized history is verified once.
	VerifyInterval time.Duration
	// Retention raises that of the shards that have less.
	Retention time.Duration
	// MeasureSpace returns what the stores are told of the node's storage, which may be nil.
	MeasureSpace func() *nodepb.ArchiveSpace
}

// The periods of the background tasks, in flush intervals.
const (
	pollPeriod        = 1
	repairPeriod      = 2
	comparePeriod     = 20
	maintenancePeriod = 120
)

const maxParallelRepairs = 4

// Ingester runs one follower per shard, and the repair and maintenance of all.
type Ingester struct {
	options     Options
	refillSlots *semaphore.Weighted

	mutex        sync.Mutex
	followers    []*follower
	discoveryErr error
	initialized  bool
}

// ShardStatus is the condition of one shard's ingest.
type ShardStatus struct {
	Shard *history.Shard
	// Source is the store or vault node of the last entries.
	Source string
	// Silence is the time since the head last advanced, or since the process started.
	Silence time.Duration
	// Problems are the current failures, one for each task and each forked peer.
	Problems []Problem
}

// Problem is a task's last failure.
type Problem struct {
	Task string
	Err  error
}

// TaskFollow is the Problem.Task of the shard's own feed.
const TaskFollow = "follow"

// New returns an ingester that does nothing before Run.
func New(options Options) *Ingester {
	return &Ingester{options: options, refillSlots: semaphore.NewWeighted(maxParallelRefills)}
}

// Run ingests until ctx ends, and returns when all of its goroutines have.
func (g *Ingester) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.repeat(ctx, repairPeriod, func() { g.repairFollowers(ctx) }) })
	tasks.Go(func() {
		g.repeat(ctx, maintenancePeriod, func() { g.visitFollowers(ctx, "image", (*follower).buildImageIfDue) })
	})
	tasks.Go(func() {
		g.repeat(ctx, maintenancePeriod, func() { g.visitFollowers(ctx, "retention", (*follower).enforceRetention) })
	})
	tasks.Go(func() {
		g.repeat(ctx, maintenancePeriod, func() { g.visitFollowers(ctx, "verify", (*follower).verifyDueHistory) })
	})
	tasks.Go(func() {
		g.repeat(ctx, comparePeriod, func() { g.visitFollowers(ctx, "retry lost objects", (*follower).retryLostObjects) })
	})
	tasks.Go(func() {
		g.repeat(ctx, comparePeriod, func() { g.visitFollowers(ctx, "list objects", (*follower).checkForeignObjects) })
	})
	tasks.Go(func() {
		g.repeat(ctx, repairPeriod, func() { g.visitFollowers(ctx, "legal holds", (*follower).applyLegalHolds) })
	})
	tasks.Go(func() {
		g.repeat(ctx, pollPeriod, func() { g.visitFollowers(ctx, "read epoch", (*follower).readArchivedEpoch) })
	})
	tasks.Go(func() {
		g.repeat(ctx, repairPeriod, func() { g.visitFollowers(ctx, "index files", (*follower).maintainIndexFiles) })
	})
	for _, peer := range g.options.Peers {
		tasks.Go(func() { g.repeat(ctx, comparePeriod, func() { g.compareHeads(ctx, peer) }) })
	}
	g.repeat(ctx, pollPeriod, func() {
		err := g.pollStores(ctx)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if (err == nil) != (g.discoveryErr == nil) && ctx.Err() == nil {
			g.options.Logger.Info("store discovery changed", "error", err)
		}
		g.discoveryErr, g.initialized = err, g.initialized || err == nil || len(g.options.Archive.ListShards()) > 0
		for _, shard := range g.options.Archive.ListShards() {
			if !slices.ContainsFunc(g.followers, func(f *follower) bool { return f.shard == shard }) {
				started := newFollower(&g.options, shard)
				g.followers = append(g.followers, started)
				tasks.Go(func() { started.run(ctx) })
				tasks.Go(func() { g.runRefill(ctx, started) })
				tasks.Go(func() { g.runBaseImages(ctx, started) })
			}
		}
	})
}

// GetStatus returns each shard's condition, and why the last poll found no usable store.
func (g *Ingester) GetStatus() (shards []ShardStatus, discoveryErr error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, f := range g.followers {
		shards = append(shards, f.getStatus())
	}
	return shards, g.discoveryErr
}

// IsInitialized reports whether the node knows its shards, from the archive or from a store.
func (g *Ingester) IsInitialized() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.initialized
}

func (g *Ingester) pollStores(ctx context.Context) error {
	_, pinnedCount := g.options.Archive.GetIdentity()
	startTime := g.options.Clock.Now()
	shardCount, err := g.options.Stores.poll(ctx, pinnedCount, g.computeAcknowledgements)
	if err != nil {
		return err
	}
	if clusterClock, isKnown := g.options.Stores.compareClock(startTime); isKnown {
		g.options.Archive.SetClusterClock(clusterClock)
	}
	return g.options.Archive.Initialize(ctx, g.options.Stores.credentials.Identity().ClusterID, shardCount)
}

// computeAcknowledgements returns, by shard, the sequence through which the described store may truncate its log.
// That is the head, which the archive publishes after its fsync, unless the store may have entries of a gap that
// can still be filled. The heads are reported in any case, as evidence of what the cluster has committed.
func (g *Ingester) computeAcknowledgements(description *nodepb.DescribeFeedResponse) *nodepb.AcknowledgeArchiveRequest {
	replicas := map[uint32]*nodepb.FeedReplica{}
	for _, replica := range description.GetReplicas() {
		replicas[replica.GetShard()] = replica
	}
	archived, heads := map[uint32]uint64{}, map[uint32]*logentry.Position{}
	for _, shard := range g.options.Archive.ListShards() {
		heads[shard.GetNumber()] = shard.GetHead()
		// A sequence of another history would let the stores truncate entries that no copy has.
		state, replica := shard.GetState(), replicas[shard.GetNumber()]
		if state.GetHeadForked() || state.GetPendingEpoch() != nil || shard.CheckReplicaPosition(replica.GetApplied()) != nil {
			continue
		}
		if g.precedesEpoch(shard, description) {
			continue
		}
		// The head is read before the gaps, so none below it is missed.
		sequence := shard.GetHead().GetSequence()
		for _, gap := range shard.ListGaps() {
			if !gap.Permanent && replica.GetFirstSequence() <= gap.Last.GetSequence() {
				sequence = min(sequence, gap.After.GetSequence())
			}
		}
		archived[shard.GetNumber()] = sequence
	}
	return g.addEvidence(&nodepb.AcknowledgeArchiveRequest{
		Sequences: archived, Heads: heads, Space: g.options.MeasureSpace(), OnlyCopy: len(g.options.Peers) == 0,
	}, description)
}

// precedesEpoch reports whether the described store may be in a later epoch than the shard's head. The entries that it has saved
// from the earlier one can then differ from the archived ones, and findSource needs them.
func (g *Ingester) precedesEpoch(shard *history.Shard, description *nodepb.DescribeFeedResponse) bool {
	epochs, followers := description.GetShardEpochs(), g.listFollowers()
	if int(shard.GetNumber()) >= len(epochs) || epochs[shard.GetNumber()] == 0 || len(shard.ListIntervals()) == 0 {
		return false
	}
	var archived *history.ArchivedEpoch
	if index := slices.IndexFunc(followers, func(f *follower) bool { return f.shard == shard }); index >= 0 {
		archived, _ = followers[index].epochs.getEpochs()
	}
	return archived.Precedes(epochs[shard.GetNumber()])
}

func (g *Ingester) listFollowers() []*follower {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.followers)
}

// visitFollowers runs a task on one shard at a time, which bounds the load of background work.
func (g *Ingester) visitFollowers(ctx context.Context, task string, run func(*follower, context.Context) error) {
	for _, f := range g.listFollowers() {
		if err := run(f, ctx); ctx.Err() == nil {
			f.setProblem(task, err)
		}
	}
}

// repairFollowers repairs several shards at once, because one stream does not saturate the network.
func (g *Ingester) repairFollowers(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxParallelRepairs)
	for _, f := range g.listFollowers() {
		group.Go(func() error {
			if err := f.repair(ctx); ctx.Err() == nil {
				f.setProblem("repair", err)
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (g *Ingester) repeat(ctx context.Context, period int, run func()) {
	for run(); wakeup.Sleep(ctx, time.Duration(period)*g.options.FlushInterval); {
		run()
	}
}

// compareHeads raises or clears each shared shard's fork alarm, and learns the peer's clock mismatches. An
// unreachable peer changes nothing.
func (g *Ingester) compareHeads(ctx context.Context, peer Peer) {
	followers := slices.DeleteFunc(g.listFollowers(), func(f *follower) bool { return !peer.OwnsShard(f.shard.GetNumber()) })
	request := &vaultpb.CompareHeadsRequest{Heads: map[uint32]*logentry.Position{}}
	for _, f := range followers {
		request.Heads[f.shard.GetNumber()] = f.shard.GetHead()
	}
	ctx, cancel := context.WithTimeout(ctx, imageTimeout)
	defer cancel()
	response, err := peer.Client.CompareHeads(ctx, request)
	if err != nil {
		return
	}
	for _, f := range followers {
		var forkErr error
		if slices.Contains(response.GetForkedShards(), f.shard.GetNumber()) {
			forkErr = fmt.Errorf("%w: the peer has another entry at sequence=%d", history.ErrFork, request.GetHeads()[f.shard.GetNumber()].GetSequence())
		} else if head := response.GetHeads()[f.shard.GetNumber()]; head != nil {
			if err := f.shard.CheckPosition(ctx, head); errors.Is(err, history.ErrFork) {
				forkErr = err
			}
		}
		f.setProblem(formatCompareTask(peer), forkErr)
		var adoptErr error
		for _, reported := range response.GetClockMismatches() {
			if forkErr == nil && reported.GetShard() == f.shard.GetNumber() {
				adoptErr = errors.Join(adoptErr, f.shard.AdoptClockMismatch(ctx, reported.GetMismatch()))
			}
		}
		f.setProblem("adopt clock mismatches of "+peer.Name, adoptErr)
	}
}

func formatCompareTask(peer Peer) string { return "compare with " + peer.Name }
