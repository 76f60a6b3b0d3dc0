package multiraft

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
)

// Host runs the Raft groups of one store.
type Host struct{}

// Replica is this store's member of one group. Its methods are safe for concurrent use.
type Replica struct{ group uint32 }

// Open recovers the log and opens the state machine of each existing replica. No entry is applied and no message is sent before Run.
func Open(options Options) (*Host, error) {
	return nil, errors.Join(options.normalize(), errors.ErrUnsupported)
}

// Run operates the groups until ctx ends (nil) or the disk or a state machine fails. It closes the host.
func (h *Host) Run(ctx context.Context) error { return errors.ErrUnsupported }

// Close stops the host and closes the state machines and the log. It is idempotent.
func (h *Host) Close() error { return nil }

// RegisterServices adds RaftService to the node listener's server.
func (h *Host) RegisterServices(server grpc.ServiceRegistrar) {}

// Bootstrap durably creates a replica of a new group. Call it with the same voters on each of them. It does nothing if the store has or had a replica.
func (h *Host) Bootstrap(group uint32, voters []uint64) error { return errors.ErrUnsupported }

// RemoveReplica deletes the replica's log and state, and keeps its term and vote.
func (h *Host) RemoveReplica(group uint32) error { return errors.ErrUnsupported }

// Replica returns the store's replica of group, or nil.
func (h *Host) Replica(group uint32) *Replica { return nil }

// Replicas returns all replicas in group order.
func (h *Host) Replicas() []*Replica { return nil }

// Status returns the state of the shared log.
func (h *Host) Status() HostStatus { return HostStatus{} }

// SetSyncDelay adds delay to each log fsync. It is a fault injection hook.
func (h *Host) SetSyncDelay(delay time.Duration) {}

// Claim states that this store leads Group in Term.
type Claim struct {
	Group uint32
	Term  uint64
}

// Confirmation is the outcome of one Claim.
type Confirmation struct {
	Claim
	// Index is the claim's index in the call.
	Index int
	// Confirmed means that no later term had a leader when the call started.
	Confirmed bool
}

// ConfirmLeadership checks claims with a quorum round that starts after the call. Unless it returns an error, report is called one or more times,
// on one goroutine shared by all calls, until each claim has been reported exactly once. report must not block or retain its argument.
func (h *Host) ConfirmLeadership(claims []Claim, report func([]Confirmation)) error {
	return errors.ErrUnsupported
}

// Group returns the group ID.
func (r *Replica) Group() uint32 { return r.group }

// Propose appends data to the log if the store leads term, and returns its index. It never blocks on I/O or calls the state machine, and does not retain data. After an error nothing entered the log.
func (r *Replica) Propose(term uint64, data []byte) (uint64, error) { return 0, errors.ErrUnsupported }

// ChangeConfiguration moves the group to the given members and waits until that is applied. A new voter must be a learner that has caught up. Leader only.
func (r *Replica) ChangeConfiguration(ctx context.Context, voters, learners []uint64) error {
	return errors.ErrUnsupported
}

// TransferLeadership starts to hand the leadership to storeID.
func (r *Replica) TransferLeadership(storeID uint64) error { return errors.ErrUnsupported }

// Campaign starts an election, which succeeds only if the group has no live leader.
func (r *Replica) Campaign() error { return errors.ErrUnsupported }

// ReadEntries returns committed entries from [first, end): at least one, and otherwise at most maxBytes of data. Entry.Configuration is not set.
func (r *Replica) ReadEntries(first, end uint64, maxBytes int) ([]Entry, error) {
	return nil, errors.ErrUnsupported
}

// FirstIndex returns the lowest index that ReadEntries can return.
func (r *Replica) FirstIndex() uint64 { return 0 }

// LogBytes returns the size of the group's untruncated entries.
func (r *Replica) LogBytes() int64 { return 0 }

// FindRetentionIndex returns the index through which the group's log must be truncated for it to lie within the newest budgetBytes of the shared log.
func (r *Replica) FindRetentionIndex(budgetBytes int64) uint64 { return 0 }

// IsVerified reports whether the replica has established that its disk is not an older copy. Until then it must not serve.
func (r *Replica) IsVerified() bool { return false }

// ForceVerification makes the replica trust its disk without evidence.
func (r *Replica) ForceVerification() error { return errors.ErrUnsupported }

// Status returns the replica's current state.
func (r *Replica) Status() Status { return Status{} }

// Status describes a replica.
type Status struct {
	Group uint32
	Leadership
	Configuration                                    Configuration
	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	Verified                                         bool
	// AwaitedStores are the stores whose replies an unverified replica still needs.
	AwaitedStores []uint64
	// Followers is set on the leader, in store ID order.
	Followers []FollowerStatus
}

// FollowerStatus is a leader's view of another member.
type FollowerStatus struct {
	StoreID    uint64
	IsLearner  bool
	MatchIndex uint64
	// Active means that the follower has responded within two election timeouts.
	Active bool
	// CaughtUp means that the follower is active and close enough to vote or to take over.
	CaughtUp bool
	// CanLead is false while the follower's disk is slow or its CanLead hook objects.
	CanLead           bool
	ReceivingSnapshot bool
	// SinceResponse is the time since the last response, or since this store began to replicate to it.
	SinceResponse time.Duration
}

// HostStatus describes the shared log.
type HostStatus struct {
	// LogBytes is the disk space of the log; QueuedBytes waits for an fsync.
	LogBytes, QueuedBytes int64
	SyncLatency           time.Duration
	DiskStalled           bool
}
