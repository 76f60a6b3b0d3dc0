package store

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/follow"
	"github.com/tessaly/registry/internal/store/overlay"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

const (
	// A proposal takes further tasks up to targetProposalBytes, which bounds how long its first entry
	// waits for the evaluation of the others.
	targetProposalBytes = 256 << 10
	// maxEntryBytes leaves room for the earlier entries of a proposal.
	maxEntryBytes = multiraft.MaxProposalSize - 2*targetProposalBytes
	// The leaders of a cluster cache rowCacheBytes of rows, and each at most a minCacheDivisor-th of that.
	rowCacheBytes   = 48 << 20
	minCacheDivisor = 12
)

// leader is the write path of one shard for one term. The store's rounds propose its small jobs, and its own
// goroutine everything else.
type leader struct {
	queue     jobQueue
	publisher *follow.Publisher
	replica   *replica
	options   *Options
	term      uint64
	// inheritedSequence precedes the term's first entry.
	inheritedSequence uint64
	// startTime is the monotonic time at which the term began.
	startTime time.Duration
	// ctx ends with the term.
	ctx context.Context
	// releasedSequence is the end of the latest released proposal of this term.
	releasedSequence observable[uint64]
	// handedOver has a value if the leader's own goroutine must propose the queued jobs.
	handedOver chan struct{}
	// tickDue has a value if that goroutine must complete a tick.
	tickDue chan struct{}

	// mutex is held from the start of a pending proposal until it is proposed, and guards the remaining fields.
	mutex sync.Mutex
	// position is that of the last accepted proposal. overlay holds the entries between the applied state and it.
	position *logentry.Position
	overlay  overlay.Overlay
	// buffer is the memory for the next pending proposal's data.
	buffer []byte
	// view contains the entries through appliedSequence, which overlay lacks. It is opened on demand, and kept
	// until the applier advances, because the first read of a view costs more than the later ones.
	view            *statedb.View
	appliedSequence uint64

	applyLimit    applyLimit
	index         indexAccount
	sweeper       registry.Sweeper
	sweepSchedule sweepSchedule
	// recordedFormatLevel is a lower bound of the level in the shard's KindFormatLevel row.
	recordedFormatLevel uint32
	// hasEvaluated is set if evaluateQueuedJobs has run since the last tick.
	hasEvaluated bool
	// rosterChange is the result of follow.Publisher.ProposeRoster until it is proposed.
	rosterChange *logentry.Mutation
	// wildcardSearches get every evaluated entry.
	wildcardSearches []*registry.WildcardSearch
}

// pendingProposal is a proposal under construction.
type pendingProposal struct {
	position *logentry.Position
	entries  []*logentry.Entry
	// data is the encoded proposal, and byteCount the size of its entries.
	data      []byte
	byteCount int
	jobs      []*job
	// takenCount includes the jobs that failed.
	takenCount int
}

// runLeader leads the shard until ctx ends. The inherited log has been applied.
func (r *replica) runLeader(ctx context.Context, term uint64, confirmationTime time.Duration) error {
	view, err := r.store.db.NewView(r.shard)
	if err != nil {
		return err
	}
	roster, err := follow.ReadRoster(view)
	view.Close()
	if err != nil {
		return err
	}
	l := &leader{
		queue:      jobQueue{shard: r.shard},
		handedOver: make(chan struct{}, 1),
		tickDue:    make(chan struct{}, 1),
		replica:    r,
		options:    &r.store.options,
		term:       term,
		ctx:        ctx,
		overlay:    overlay.Overlay{CacheBytes: rowCacheBytes / int(max(r.store.options.Topology.Get().GetShardCount(), minCacheDivisor))},
		position:   r.applier.applied.get().GetPosition(),
	}
	l.inheritedSequence, l.startTime = l.position.GetSequence(), l.options.Clock.Monotonic()
	l.publisher = r.store.hub.NewPublisher(follow.Term{
		Shard:            r.shard,
		Claim:            multiraft.Claim{Group: GetGroup(r.shard), Term: term},
		ConfirmationTime: confirmationTime,
		Inherited:        l.position,
		Roster:           roster,
		LogTail:          r.logTail,
		NewLogReader:     r.newLogReader,
	})
	r.logger.Info("leading shard", "term", term, "sequence", l.position.GetSequence())
	l.index.limitBytes = l.options.Topology.GetShardIndexLimit()
	l.sweepSchedule.phase = time.Duration(r.shard/alignedShardCount) * tickInterval
	r.store.ledShardCount.Add(1)
	defer r.store.ledShardCount.Add(-1)
	r.store.rateLimiter.StartLeading(l.options.Clock.Monotonic(), r.shard)
	defer func() { r.store.rateLimiter.StopLeading(l.options.Clock.Monotonic(), r.shard) }()
	// A gateway writes here as soon as it hears of the term.
	r.leader.Store(l)
	l.publisher.Announce()
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		r.leader.Store(nil)
		l.publisher.Stop()
		l.queue.close()
		l.closeView()
	}()
	l.run(ctx)
	return nil
}

// run proposes the shard's own entries and the jobs that are handed over, without waiting for more: the jobs
// that arrive during one evaluation form the next proposal.
func (l *leader) run(ctx context.Context) {
	backlogTimer := time.NewTimer(maxBacklogInterval)
	defer backlogTimer.Stop()
	var appliedChanged <-chan struct{}
	for ctx.Err() == nil {
		isTick := false
		select {
		case <-ctx.Done():
			return
		case <-l.handedOver:
		case <-appliedChanged:
		case <-backlogTimer.C:
		case <-l.tickDue:
			isTick = true
		}
		l.mutex.Lock()
		_, appliedChanged = l.replica.applier.applied.watch()
		proposal := l.evaluateQueuedJobs(targetProposalBytes)
		l.proposeJobs(proposal)
		if l.queue.getByteCounts() == [priorityCount]int{} && l.overlay.ByteCount() < maxInFlightBytes[PriorityBackground] {
			appliedChanged = nil
		}
		needsFlush := isTick && l.proposeRoster() || proposal.takenCount > 0
		// No write waits for an idle step, so that leaves with the next round or Raft tick.
		if isTick || l.sweepSchedule.hasBacklog {
			l.proposeSweepStep(backlogTimer)
		}
		needsFlush = needsFlush || l.sweepSchedule.hasBacklog
		l.mutex.Unlock()
		if needsFlush {
			l.replica.store.host.Flush()
		}
	}
}

// discardAppliedEntries shrinks the overlay, and records whether the leader can then take a write.
func (l *leader) discardAppliedEntries() {
	if sequence := l.replica.applier.applied.get().GetPosition().GetSequence(); sequence != l.appliedSequence {
		// Every later view contains the removed entries.
		l.closeView()
		l.overlay.RemoveApplied(sequence)
		l.appliedSequence = sequence
	}
	if !l.updateHolds() && !l.replica.applier.isEnqueueBlocked.Load() && l.ctx.Err() == nil {
		l.replica.recordServingTime()
	}
}

// evaluateQueuedJobs returns a pending proposal of the first queued job, and of further ones up to targetBytes.
func (l *leader) evaluateQueuedJobs(targetBytes int) *pendingProposal {
	l.discardAppliedEntries()
	l.hasEvaluated = true
	proposal := &pendingProposal{position: l.position}
	for next := l.queue.pop(l.overlay.ByteCount(), math.MaxInt); next != nil; next = l.queue.pop(l.overlay.ByteCount(), targetBytes-proposal.byteCount) {
		proposal.takenCount++
		err := next.submission.checkDeadline()
		if err == nil {
			err = l.evaluateJob(proposal, next)
		}
		if err != nil {
			next.finish(err)
			continue
		}
		proposal.jobs = append(proposal.jobs, next)
	}
	l.queue.refuseLateBatches(l.options.Clock.Monotonic())
	return proposal
}

// openReader returns the state after the last evaluated entry. It is valid while l.mutex is held.
func (l *leader) openReader() (reader registry.Reader, err error) {
	if l.view == nil {
		if l.view, err = l.replica.store.db.NewView(l.replica.shard); err != nil {
			return nil, err
		}
	}
	return l.overlay.NewReader(l.view), nil
}

func (l *leader) closeView() {
	if l.view != nil {
		l.view.Close()
		l.view = nil
	}
}

// proposeJobs finishes a pending proposal from evaluateQueuedJobs, and schedules the jobs that it has left. If it could take
// none, those wait for the applier, which run notices within two ticks.
func (l *leader) proposeJobs(proposal *pendingProposal) {
	if len(proposal.entries) == 0 && len(proposal.jobs) > 0 {
		l.finishWithoutEntry(proposal.jobs)
		l.queueSuccessors(proposal.jobs)
	} else if l.propose(proposal) {
		l.queueSuccessors(proposal.jobs)
	}
	if proposal.takenCount > 0 && l.queue.getByteCounts() != [priorityCount]int{} {
		l.replica.store.rounds.schedule(l)
	}
}

// proposeOwnEntry proposes an entry that nobody waits for, and reports whether it entered the log.
func (l *leader) proposeOwnEntry(evaluate func(registry.Reader, registry.Environment) (registry.Outcome, error)) bool {
	proposal := &pendingProposal{position: l.position}
	if _, err := l.evaluateTask(proposal, &Task{Evaluate: evaluate}, registry.Quota{}); err != nil {
		l.replica.logger.Error("shard's own entry was not evaluated", "error", err)
	}
	return l.propose(proposal)
}

// evaluateTask appends the task's entry, if it needs one, to proposal and to the overlay. After an error both are unchanged.
func (l *leader) evaluateTask(proposal *pendingProposal, task *Task, quota registry.Quota) (outcome registry.Outcome, err error) {
	reader, err := l.openReader()
	if err != nil {
		return registry.Outcome{}, err
	}
	now := l.options.MajorityTime.ReadForWrites()
	environment := registry.Environment{
		Sequence:   proposal.position.GetSequence() + 1,
		CommitTime: computeCommitTime(now.Earliest, proposal.position.GetCommitTime(), task.ObservedCommitTime),
		Random:     rand.Uint64,
		Limits:     l.options.Limits,
		Quota:      quota,

		ProposedEntries: &l.overlay,
	}
	// A smaller lead comes from the commit times of other shards.
	if lead := time.Duration(environment.CommitTime - now.Latest); lead > 2*clock.MaxSkew {
		environment.CommitTimeLead, environment.LeadershipDuration = lead, l.options.Clock.Monotonic()-l.startTime
	} else {
		environment.ClockUncertainty = max(-lead, 0)
	}
	environment.MaxClockLead = max(time.Duration(now.Earliest-l.options.MajorityTime.Read().Earliest), 0)
	if outcome, err = task.Evaluate(reader, environment); err != nil {
		return registry.Outcome{}, err
	} else if outcome.NeedsNoEntry {
		return outcome, nil
	}
	if environment.Sequence == 1 {
		outcome.Mutations = append(outcome.Mutations, logentry.NewOriginMutation(environment.CommitTime))
	} else if err := l.recordDiscontinuity(reader, proposal.position, environment.CommitTime, &outcome); err != nil {
		return registry.Outcome{}, err
	}
	if err := l.recordFormatLevel(reader, &outcome); err != nil {
		return registry.Outcome{}, err
	}
	entry := &logentry.Entry{
		Sequence:     environment.Sequence,
		CommitTime:   environment.CommitTime,
		PreviousHash: proposal.position.GetHash(),
		Principal:    task.Principal,
		TokenGroup:   task.TokenGroup,
		RequestId:    task.RequestID,
		Mutations:    outcome.Mutations,
		Operations:   outcome.Operations,
	}
	if uncertainty := max(environment.ClockUncertainty, environment.MaxClockLead); uncertainty > logentry.MaxCommitTimeUncertainty {
		entry.CommitTimeUncertainty = int64(uncertainty)
	}
	size := logentry.ComputeEncodedSize(entry)
	if size > maxEntryBytes {
		return registry.Outcome{}, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"request produces entry_bytes=%d, expected at most %d", size, maxEntryBytes)
	}
	if len(proposal.entries) == 0 {
		proposal.data = encodeVersioned(l.buffer, proposalFormatVersion, &storepb.Proposal{Term: l.term, FirstSequence: entry.GetSequence()})
	}
	data, encoded := appendProposalEntry(proposal.data, entry, size)
	position, err := proposal.position.Advance(entry, encoded)
	if err != nil {
		return registry.Outcome{}, err
	}
	proposal.position, proposal.entries, proposal.data, proposal.byteCount = position, append(proposal.entries, entry), data, proposal.byteCount+size
	l.index.recordEntry(entry)
	if l.sweepSchedule.recordEntry(entry); l.sweepSchedule.isOwed() {
		wakeup.Signal(l.handedOver)
	}
	for _, search := range l.wildcardSearches {
		search.AddEntry(entry)
	}
	l.overlay.Add(entry, storepb.EstimateMemoryBytes(entry))
	return outcome, nil
}

// computeCommitTime returns the hybrid logical timestamp that follows previous. It exceeds observed too,
// unless that is so far ahead that it must come from a wrong clock.
func computeCommitTime(now, previous, observed int64) int64 {
	if observed > now+int64(clock.MaxSkew) {
		observed = 0
	}
	return max(now, previous+1, observed+1)
}

// propose finishes a pending proposal and reports whether it entered the log. Its jobs finish upon the release of
// its last entry. If it did not enter the log, they fail and the in-flight state is as before the pending proposal.
// The caller then calls multiraft.Host.Flush.
func (l *leader) propose(proposal *pendingProposal) bool {
	if len(proposal.entries) == 0 {
		return false
	}
	jobs, shard, sequence := proposal.jobs, l.replica.shard, proposal.position.GetSequence()
	rounds, increment := l.replica.store.rounds, min(len(jobs), 1)
	rounds.addUnreleased(increment)
	l.publisher.Watch(proposal.position, func(err error) {
		defer rounds.multiplexer.Cork().Release()
		rounds.addUnreleased(-increment)
		if err == nil {
			l.releasedSequence.set(sequence)
		}
		finishJobs(jobs, convertProposalError(shard, err))
	})
	// A probe or the commit can overtake the return of QueueProposal.
	l.replica.decoded.addProposal(newOwnProposal(l.position, proposal.position, l.term, proposal.entries, proposal.data))
	index, err := l.replica.raft.QueueProposal(l.term, proposal.data)
	if cap(proposal.data) <= 2*targetProposalBytes {
		l.buffer = proposal.data
	}
	if err != nil {
		l.replica.decoded.removeProposal(l.position.GetSequence())
		l.publisher.Unwatch(err)
		l.overlay.DiscardAfter(l.position.GetSequence())
		return false
	}
	l.publisher.Stream(proposal.entries, proposal.position)
	l.offerCommits(jobs, index, sequence)
	l.position = proposal.position
	return true
}

func convertProposalError(shard uint32, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, multiraft.ErrOverloaded):
		return status.Errorf(codes.ResourceExhausted, "shard=%d: %v", shard, err)
	default:
		return status.Errorf(codes.Unavailable, "shard=%d: %v", shard, err)
	}
}
