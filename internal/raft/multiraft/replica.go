package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// Limits of one group.
const (
	// maxAppendBytes bounds one append message, unless it has a single entry.
	maxAppendBytes = 1 << 20
	// maxInflightAppends and maxInflightBytes bound what one follower has not acknowledged.
	maxInflightAppends = 1024
	maxInflightBytes   = 32 << 20
	// maxUnappliedProposalBytes bounds what the leader has accepted and not applied.
	maxUnappliedProposalBytes = 64 << 20
	// maxApplyingBytes bounds the entries that are queued for or passed to Apply.
	maxApplyingBytes = 16 << 20
)

// termView is the part of a replica's state that is read without its lock. It is immutable.
type termView struct {
	Leadership
	configuration Configuration
	voters        []uint64
}

// Replica is this store's member of one group. It is safe for concurrent use.
//
// Replica holds the Raft node and what mirrors it, and each component its own state. Every component steps or reads
// the node, so mutex guards them all, apart from confirmations. No state machine method is called under mutex.
type Replica struct {
	host    *Host
	group   uint32
	log     *raftlog.Group
	machine StateMachine
	logger  *slog.Logger

	// ctx ends when the replica stops. tasks grows only under mutex, and not after that.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// view is nil while node is. It is stored before any message of a higher term is sent.
	view          atomic.Pointer[termView]
	confirmations confirmationClock

	mutex publishingMutex
	// node is nil until the replica is verified, and after it stops.
	node   *raft.RawNode
	record *nodepb.ReplicaRecord
	// unsyncedVoterRecordCount counts the writes of recordVoters that are not durable yet.
	unsyncedVoterRecordCount int
	// isRetired is set by Retire.
	isRetired bool
	// isDiverged is set by markDiverged.
	isDiverged bool

	// checkedIncarnations are those of the last discardSupersededResponses.
	checkedIncarnations *KnownIncarnations
	// heldSeals has the seal that each peer has last deposited.
	heldSeals map[uint64]*heldSeal

	// These fields mirror node as of the latest flush, and include what is not yet durable.
	hardState     raftlog.HardState
	lastIndex     uint64
	leadership    Leadership
	configuration Configuration
	// lastAcknowledged is the index and term of the last append response, sent in acknowledgementTick.
	lastAcknowledged    raftlog.Position
	acknowledgementTick int64

	applied AppliedState
	// changeIndex is the index of this leader's latest configuration change, or of its first entry.
	changeIndex uint64
	// voterChangeIndex is the index of the latest change of voters that this leader has proposed, or zero.
	voterChangeIndex uint64
	// configurationSignal is closed and replaced when the leadership or applied configuration changes.
	configurationSignal chan struct{}

	unapplied      unappliedEntries
	logPublication logPublication
	pins           logPins

	verifier         diskVerifier
	elector          elector
	comparer         logComparer
	writer           logWriter
	applier          applier
	snapshotSender   snapshotSender
	snapshotReceiver snapshotReceiver
}

func newReplica(h *Host, log *raftlog.Group, record *nodepb.ReplicaRecord) *Replica {
	r := &Replica{
		host: h, group: log.ID(), log: log, record: record,
		logger:              h.logger.With("group", log.ID()),
		configurationSignal: make(chan struct{}),
		heldSeals:           map[uint64]*heldSeal{},
		elector:             elector{responseTicks: map[uint64]int64{}, lagMeters: map[uint64]*lagMeter{}},
		pins:                logPins{byFollower: map[uint64]*followerPin{}, readerDeadlines: map[uint64]time.Time{}},
	}
	r.verifier.replica, r.elector.replica, r.writer.replica, r.applier.replica = r, r, r, r
	r.snapshotSender.replica, r.snapshotReceiver.replica, r.mutex.replica = r, r, r
	r.comparer = logComparer{replica: r, hasAccepted: map[uint64]bool{}}
	r.ctx, r.cancel = context.WithCancel(h.ctx)
	return r
}

// startRaft requires r.mutex.
func (r *Replica) startRaft() {
	r.hardState, r.lastIndex = r.log.HardState(), r.log.LastPosition().Index
	r.hardState.Commit = r.findDurableCommitIndex()
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.host.options.StoreID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{r},
		Applied:                   r.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUnappliedProposalBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{r.logger},
	})
	if err != nil {
		r.host.fail(fmt.Errorf("start group=%d: %w", r.group, err))
		return
	}
	r.node = node
	r.leadership = Leadership{Term: r.hardState.Term}
	r.publishView()
	wakeup.Signal(r.host.verifierSignal) // The store may have witness limits to withdraw.
	if r.configuration.HasQuorum(r.isSelf) {
		r.elector.campaignTicks = electionTicks
	}
	r.flush()
}

func (r *Replica) isSelf(storeID uint64) bool { return storeID == r.host.options.StoreID }

// publishView requires r.mutex.
func (r *Replica) publishView() {
	r.recordNewVoters(r.view.Load())
	r.view.Store(&termView{Leadership: r.leadership, configuration: r.configuration, voters: r.configuration.listVoters()})
}

// IsLeader reports whether the replica leads its group. Unlike Status, it takes no lock.
func (r *Replica) IsLeader() bool {
	view := r.view.Load()
	return view != nil && view.IsLeader
}

// isLeading reports whether the replica currently leads term, without taking its lock.
func (r *Replica) isLeading(term uint64) bool {
	view := r.view.Load()
	return view != nil && view.IsLeader && view.Term == term
}

// stop ends the replica's part in the group. Its tasks end soon after.
func (r *Replica) stop() {
	defer r.host.applyWorkers.startWork() // A worker skips the queued tasks.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.node, r.verifier.verification = nil, nil
	r.leadership = Leadership{Term: r.leadership.Term}
	r.view.Store(nil)
	r.cancel()
}

// MarkDiverged stops a replica whose committed history differs from its group's. Its log and state stay, because they
// may be the only copy of acknowledged writes. A state machine may call it.
func (r *Replica) MarkDiverged(evidence error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markDiverged(evidence)
}

// markDiverged requires r.mutex. The end of ctx calls stop.
func (r *Replica) markDiverged(evidence error) {
	if !r.isDiverged {
		r.isDiverged = true
		r.logger.Error("the replica's history differs from its group's, so it stops", "error", evidence)
		r.cancel()
	}
}

// Group returns the group ID.
func (r *Replica) Group() uint32 { return r.group }

// Propose appends data to the log if the store leads term, and returns the entry's index. Entries
// keep the order of the calls. Propose does not wait for I/O, call the state machine or retain data.
//
// After an error nothing entered the log. Otherwise the entry is either applied at that index with
// that term, or lost together with all later proposals of the term.
func (r *Replica) Propose(term uint64, data []byte) (uint64, error) {
	defer r.host.Flush()
	return r.QueueProposal(term, data)
}

// QueueProposal is Propose for a caller that calls Host.Flush after several proposals, of any groups, so
// that they share one message per peer and one log write.
func (r *Replica) QueueProposal(term uint64, data []byte) (uint64, error) {
	if len(data) > MaxProposalSize {
		return 0, fmt.Errorf("propose: group=%d size=%d, expected at most %d", r.group, len(data), MaxProposalSize)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkProposer(); err != nil {
		return 0, err
	}
	if r.leadership.Term != term {
		return 0, ErrNotLeader
	}
	if r.host.log.QueuedBytes() > maxQueuedLogBytes || r.node.Propose(data) != nil {
		return 0, ErrOverloaded
	}
	r.stageOutput()
	return r.lastIndex, nil
}

// checkLeader requires r.mutex. It first brings the mirrored fields up to date; whoever stepped Raft flushes.
func (r *Replica) checkLeader() error {
	if r.ctx.Err() != nil {
		return ErrStopped
	}
	if r.stageOutput(); !r.leadership.IsLeader {
		return ErrNotLeader
	}
	return nil
}

// checkProposer is checkLeader that also fails while the leader may not extend the log.
func (r *Replica) checkProposer() error {
	if err := r.checkLeader(); err != nil {
		return err
	}
	if !r.host.health.Load().canLead || r.isTransferring() {
		return ErrNotLeader
	}
	return nil
}

func (r *Replica) isTransferring() bool { return r.node.BasicStatus().LeadTransferee != raft.None }

// ReadEntries returns committed entries from [first, end): at least one, and otherwise at most
// maxBytes. It may read the disk. It fails with ErrCompacted if first is below FirstIndex, and returns
// no entry if first is not committed yet. Entry.Configuration is not set.
func (r *Replica) ReadEntries(first, end uint64, maxBytes int) ([]Entry, error) {
	if firstIndex := r.log.FirstIndex(); first < firstIndex {
		return nil, fmt.Errorf("read entries: group=%d first_index=%d, expected at least %d: %w", r.group, first, firstIndex, ErrCompacted)
	}
	r.mutex.Lock()
	readableIndex := r.applier.readableIndex
	r.mutex.Unlock()
	stored, err := r.log.ReadEntries(first, min(end, readableIndex+1), uint64(max(maxBytes, 0)))
	if r.ctx.Err() != nil {
		return nil, ErrStopped
	}
	if err != nil {
		return nil, fmt.Errorf("read entries: group=%d first_index=%d: %w", r.group, first, err)
	}
	return convertEntries(stored), nil
}

// FirstIndex returns the lowest index that ReadEntries can return.
func (r *Replica) FirstIndex() uint64 { return r.log.FirstIndex() }

// LogBytes returns the size of the group's untruncated entries.
func (r *Replica) LogBytes() int64 { return r.log.LiveBytes() }

// FindRetentionIndex returns the index through which the group's log must be truncated for it to lie
// within the newest budgetBytes of the shared log, or zero if it already does.
func (r *Replica) FindRetentionIndex(budgetBytes int64) uint64 {
	return r.log.FindRetentionIndex(budgetBytes)
}

func (r *Replica) getApplied() AppliedState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.applied
}
