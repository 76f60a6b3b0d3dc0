package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/vault/history"
)

// shutdownTimeout bounds the finalizing of the open segment. The next start recovers one that is left.
const shutdownTimeout = 5 * time.Second

var errNoReplica = errors.New("no reachable store has a replica")

// follower extends one shard's head.
type follower struct {
	options *Options
	shard   *history.Shard
	// startTime is monotonic.
	startTime time.Duration
	// needsImage is set when a gap or damage has left the head without a base, and no backfill is about to supply one.
	needsImage atomic.Bool
	// gapOpenTime is the monotonic time at which followAfterGap last skipped entries, or nil.
	gapOpenTime atomic.Pointer[time.Duration]
	epochs      knownEpochs
	// forkedSequence is the last head that a leader's position has contradicted, or zero.
	forkedSequence atomic.Uint64
	// nextPermanentRetry and lastGapCount belong to the repair task.
	nextPermanentRetry time.Duration
	lastGapCount       int
	// differingStores maps two stores' sorted names to the monotonic time before which no image is taken from them.
	differingStores sync.Map
	slowSources     slowSources
	// needsFinalization asks the task that extends the head to finalize it early.
	needsFinalization atomic.Bool
	// nextSkipTime belongs to the task that extends the head.
	nextSkipTime time.Duration
	// verifyTime belongs to the verification task.
	verifyTime time.Duration

	mutex       sync.Mutex
	source      string
	advanceTime time.Duration
	problems    map[string]error

	// Only maintainIndexFiles uses these.
	indexFileErr       error
	nextIndexFileRetry time.Duration
}

func newFollower(options *Options, shard *history.Shard) *follower {
	now := options.Clock.Monotonic()
	return &follower{options: options, shard: shard, startTime: now, verifyTime: now, advanceTime: now, problems: map[string]error{}}
}

func (f *follower) run(ctx context.Context) {
	for more := true; more; more = wakeup.Sleep(ctx, f.options.FlushInterval) {
		err := cmp.Or(f.finalizeIfDue(ctx), f.applyRetention(ctx))
		if err == nil {
			err = f.advanceHead(ctx)
		}
		if ctx.Err() == nil {
			f.setProblem(TaskFollow, err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	f.setProblem(TaskFollow, f.shard.Finalize(ctx))
}

// advanceHead follows the first source that has the next entry, for as long as that works. If the stores have
// truncated the entry and no reachable copy has it, it leaves a gap.
func (f *follower) advanceHead(ctx context.Context) error {
	if f.isEpochRequested() {
		return f.crossEpochBoundary(ctx)
	}
	var firstErr, gapErr error
	isTruncated := false
	sources, _ := f.listSources()
	for index, source := range sources {
		if isTruncated && source.isPeer && !sources[index-1].isPeer {
			if isSkipped, err := f.skipToNewestEpoch(ctx); isSkipped || err != nil || f.skipToStores(ctx) {
				return err
			}
		}
		before := f.shard.GetHead().GetSequence()
		err := f.followSource(ctx, source)
		if errors.Is(err, history.ErrFork) && !source.isPeer {
			if signErr := f.shard.SetHeadForked(ctx, true); signErr != nil {
				return errors.Join(err, signErr)
			}
			firstErr = fmt.Errorf("source=%s: %w", source.name, err)
		}
		if !isSourceFailure(err) {
			return err
		}
		if f.shard.GetHead().GetSequence() > before || err == nil && !source.isPeer {
			return nil
		}
		if !source.isPeer {
			firstErr, isTruncated = cmp.Or(firstErr, fmt.Errorf("source=%s: %w", source.name, err)), isTruncated || isOutOfRange(err)
		}
		if isTruncated && gapErr == nil {
			var isFollowed bool
			if isFollowed, gapErr = f.followAfterGap(ctx); isFollowed {
				return gapErr
			}
		}
	}
	if isTruncated {
		return f.skipTruncatedEntries(ctx, gapErr)
	}
	return cmp.Or(firstErr, errNoReplica)
}

// skipTruncatedEntries continues from an image, after followAfterGap has failed with gapErr. A copy that is new, or missed the
// opening of an epoch, crosses the boundary with the image of a copy that has it.
func (f *follower) skipTruncatedEntries(ctx context.Context, gapErr error) error {
	if f.shard.GetState().GetPendingEpoch() != nil {
		return f.crossEpochBoundary(ctx)
	}
	if f.shard.GetState().GetHeadForked() {
		if err := f.readArchivedEpoch(ctx); err != nil || f.needsRecovery() {
			return errors.Join(f.shard.CheckFork(), err)
		}
	}
	// The empty range makes a peer that does not know sequence_before_epoch answer that it has nothing.
	request := f.buildImageRequest(1, 0)
	request.SequenceBeforeEpoch = f.shard.GetHead().GetSequence()
	if added, _, err := f.pullPeerImage(ctx, request, f.observeImage(TaskFollow, f.shard.AddAcceptedImage)); added || err != nil {
		return err
	}
	if f.shard.GetState().GetHeadForked() {
		return f.shard.CheckFork()
	}
	if errors.Is(gapErr, history.ErrFork) {
		return errors.Join(gapErr, f.shard.SetHeadForked(ctx, true))
	} else if !errors.Is(gapErr, errNeedsImage) {
		return gapErr
	}
	return f.takeStoreImage(ctx)
}

// followSource returns nil when the stream ends, a better source appears or an epoch is requested.
func (f *follower) followSource(ctx context.Context, source entrySource) error {
	// A replica that is behind the head sends nothing, so its position is the only evidence of a fork.
	if err := f.shard.CheckReplicaPosition(source.applied); err != nil {
		return err
	}
	next := f.shard.GetHead().GetSequence() + 1
	if source.firstSequence > next {
		return errNoEntry
	}
	return f.followStream(ctx, source, &nodepb.PullEntriesRequest{Shard: f.shard.GetNumber(), FirstSequence: next})
}

// followStream is followSource for the entries that request selects.
func (f *follower) followStream(ctx context.Context, source entrySource, request *nodepb.PullEntriesRequest) error {
	preferred, appendEntries := f.findPreferredStore(), f.shard.Append
	if request.GetSkipsMissingEntries() {
		appendEntries = f.appendAfterGap
	}
	for entries, err := range f.pullMeteredFrames(ctx, source, request, f.shard.GetAppendRequests()) {
		if err == nil && source.isPeer && f.startsDistantHistory(entries) {
			return f.shard.Append(ctx, entries[:1])
		}
		if err == nil && len(entries) > 0 {
			if err = appendEntries(ctx, entries); err == nil {
				appendEntries = f.shard.Append
				f.recordAdvance(source.name)
			}
			// Another copy's entries say nothing about the history that the stores have.
			if err == nil && !source.isPeer {
				err = f.shard.SetHeadForked(ctx, false)
			}
			// A store of a new epoch may still have entries of the old one, but its own position is beyond them.
			if err == nil && !source.isPeer && source.applied.GetSequence() <= f.shard.GetHead().GetSequence() {
				err = f.withdrawUnneededEpoch(ctx)
			}
		}
		if err == nil {
			err = f.finalizeIfDue(ctx)
		}
		if current := f.findPreferredStore(); err != nil || f.isEpochRequested() || current != nil && current != preferred {
			return err
		}
	}
	return nil
}

func (f *follower) appendAfterGap(ctx context.Context, entries [][]byte) error {
	previous := f.shard.GetHead().GetSequence()
	if err := f.shard.AppendAfterGap(ctx, entries); err != nil {
		return err
	}
	if after := f.shard.GetHead().GetSequence() - uint64(len(entries)); after > previous {
		f.options.Logger.Warn("continuing after a gap", "shard", f.shard.GetNumber(), "first_sequence", previous+1, "last_sequence", after)
		f.needsImage.Store(true)
	}
	return nil
}

func (f *follower) finalizeIfDue(ctx context.Context) error {
	if f.needsFinalization.Swap(false) {
		return f.shard.Finalize(ctx)
	}
	return f.shard.FinalizeIfDue(ctx)
}

func (f *follower) isEpochRequested() bool {
	return f.shard.GetState().GetPendingEpoch() != nil && f.shard.CheckFork() != nil && !f.needsRecovery()
}

func (f *follower) findPreferredStore() *Store {
	if replicas, _ := f.listReplicas(); len(replicas) > 0 {
		return replicas[0].Store
	}
	return nil
}

// listSources returns the stores, best first, then the other copies. complete reports that no store or copy
// is left out.
func (f *follower) listSources() (sources []entrySource, complete bool) {
	replicas, complete := f.listReplicas()
	for index, replica := range replicas {
		source := newStoreSource(replica)
		source.alternatives = listStoreIDs(replicas[index+1:], func(Replica) bool { return true })
		sources = append(sources, source)
	}
	peers, allPeers := f.listPeers()
	for index, peer := range peers {
		sources = append(sources, entrySource{name: peer.Name, isPeer: true, client: peer.Client, alternatives: listPeerIDs(peers[index+1:])})
	}
	return sources, complete && allPeers
}

// listPeers leaves out the copies whose history contradicts this one, and returns the slow ones last.
func (f *follower) listPeers() (peers []Peer, complete bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	complete = true
	for _, peer := range f.options.Peers {
		if f.problems[formatCompareTask(peer)] != nil {
			complete = false
		} else if peer.OwnsShard(f.shard.GetNumber()) {
			peers = append(peers, peer)
		}
	}
	sortByRate(f, peers, Peer.getID)
	return peers, complete
}

// observeImage returns store, which also ends the task's earlier problem once it has accepted some rows. An image can take an hour.
func (f *follower) observeImage(task string, store imageStoreFunc) imageStoreFunc {
	return func(ctx context.Context, image history.ImageContent) error {
		rows := image.Rows
		image.Rows = func(yield func([]*logentry.Row, error) bool) {
			for batch, err := range rows {
				if !yield(batch, err) {
					return
				} else if len(batch) > 0 {
					f.endSourceProblem(task)
				}
			}
		}
		return store(ctx, image)
	}
}

// endSourceProblem leaves a fork and differing images, which only the end of an image can refute.
func (f *follower) endSourceProblem(task string) {
	f.mutex.Lock()
	problem := f.problems[task]
	f.mutex.Unlock()
	if !errors.Is(problem, history.ErrFork) && !errors.Is(problem, errImagesDiffer) {
		f.setProblem(task, nil)
	}
}

func (f *follower) takeStoreImage(ctx context.Context) error {
	names, err := f.pullStoreImage(ctx, f.observeImage(TaskFollow, f.shard.AddHeadImage))
	if errors.Is(err, history.ErrFork) {
		return errors.Join(err, f.shard.SetHeadForked(ctx, true))
	} else if err != nil {
		return err
	}
	f.options.Logger.Warn("took an image from a store", "shard", f.shard.GetNumber(), "stores", names, "head", f.shard.GetHead().GetSequence())
	f.needsImage.Store(false)
	f.recordAdvance(names[0])
	return nil
}

func (f *follower) recordAdvance(source string) {
	f.setProblem(TaskFollow, nil)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.source, f.advanceTime = source, f.options.Clock.Monotonic()
}

// setProblem records a task's result, and logs when the task starts or stops failing.
func (f *follower) setProblem(task string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.problems[task]
	switch {
	case err == nil && previous != nil:
		f.options.Logger.Info("task recovered", "shard", f.shard.GetNumber(), "task", task)
	case err != nil && (previous == nil || errors.Is(err, history.ErrFork) != errors.Is(previous, history.ErrFork)):
		f.options.Logger.Error("task failed", "shard", f.shard.GetNumber(), "task", task, "error", err)
	}
	f.problems[task] = err
}

func (f *follower) getStatus() ShardStatus {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := ShardStatus{Shard: f.shard, Source: f.source, Silence: f.options.Clock.Monotonic() - f.advanceTime}
	for _, task := range slices.Sorted(maps.Keys(f.problems)) {
		if err := f.problems[task]; err != nil {
			status.Problems = append(status.Problems, Problem{Task: task, Err: err})
		}
	}
	if err := cmp.Or(f.shard.CheckFork(), f.checkReplicas()); err != nil && !errors.Is(f.problems[TaskFollow], history.ErrFork) {
		status.Problems = append(status.Problems, Problem{Task: TaskFollow, Err: err})
	}
	for index, problem := range status.Problems {
		if problem.Task == TaskFollow && errors.Is(problem.Err, history.ErrFork) {
			status.Problems[index].Err = fmt.Errorf("%w; %s", problem.Err, f.describeForkRemedy())
		}
	}
	return status
}

// checkReplicas returns ErrFork if any store contradicts the archive, also while another one extends it.
func (f *follower) checkReplicas() error {
	replicas, _ := f.options.Stores.ListReplicas(f.shard.GetNumber())
	for _, replica := range replicas {
		if err := f.shard.CheckReplicaPosition(replica.GetApplied()); err != nil {
			return fmt.Errorf("store=%s: %w", replica.Store.Name, err)
		}
	}
	return nil
}
