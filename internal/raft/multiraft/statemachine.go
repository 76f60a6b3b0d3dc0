package multiraft

// StateMachine is the replicated state of one group on one store.
//
// Apply, ObserveLeadership, OpenSnapshot and SnapshotSink.Commit are called one at a time per group,
// without any lock of the host. They may block and may call the Replica; a slow call delays other
// groups' calls by at most a tick. An error from Apply or Commit stops the host.
type StateMachine interface {
	// AppliedState returns the value that was stored with the current data by Apply or by a
	// snapshot, or the zero value for an empty state. It is called once, before any other method.
	AppliedState() AppliedState

	// Apply applies consecutive committed entries, which are already durable in the local log.
	// applied describes the state after the last of them and must be stored atomically with the
	// data. It need not be synced: after a crash the host applies the lost entries again.
	Apply(entries []Entry, applied AppliedState) error

	// ObserveLeadership reports a change of term or leader. A store learns that it leads a term
	// before it applies any entry of that term, and has applied its inherited log when it applies
	// the first one. The report can be late, so only ConfirmLeadership proves current leadership.
	ObserveLeadership(leadership Leadership)

	// TruncatableIndex returns the highest index that the log may discard. It must not exceed the
	// applied index that would survive a crash. It is called from another goroutine.
	TruncatableIndex() uint64

	// OpenSnapshot captures the state after the latest Apply. It should return quickly.
	OpenSnapshot() (SnapshotSource, error)

	// CreateSnapshotSink starts to receive a snapshot of the state described by applied. It is
	// called from another goroutine, for at most one snapshot of the group at a time.
	CreateSnapshotSink(applied AppliedState) (SnapshotSink, error)

	// Close releases the state machine when the host stops. No call is running or follows.
	Close() error

	// Destroy is called instead of Close when the replica is removed, and deletes its data durably.
	// After a crash it is repeated on a newly opened state machine.
	Destroy() error
}

// Blocker is a StateMachine that can tell when it fails to serve as the leader.
type Blocker interface {
	// IsBlocked is polled on the leader once per tick, with the replica's lock held, and must not block. While it
	// returns true the leader hands over, if another voter is not lagging.
	IsBlocked() bool
}

// SnapshotSource is an immutable view of a state machine. It is used concurrently with Apply.
type SnapshotSource interface {
	// Stream passes the state to send in chunks of 1 to MaxProposalSize bytes; about 1 MiB is best.
	// The sink receives the same chunks. send does not retain its argument.
	Stream(send func(chunk []byte) error) error
	Close() error
}

// SnapshotSink receives a snapshot. Exactly one of Commit and Abort ends it.
type SnapshotSink interface {
	// Write stages a chunk, which it may retain. It runs concurrently with Apply and must not
	// change the visible state.
	Write(chunk []byte) error
	// Commit replaces the state, AppliedState included, atomically and durably. The host resets the
	// log afterwards, and repeats that step at startup if a crash separated the two.
	Commit() error
	// Abort discards the staged chunks.
	Abort()
}

// Entry is a committed log entry.
type Entry struct {
	Index uint64
	Term  uint64
	// Data is the proposal. It may be retained but not modified. It is empty in the entry that
	// starts a term and in a configuration change.
	Data []byte
	// Configuration is the new configuration if the entry changes it, and otherwise nil.
	Configuration *Configuration
}

// Leadership is a replica's view of its group's leader.
type Leadership struct {
	Term uint64
	// LeaderID is a store ID, or zero if no leader is known.
	LeaderID uint64
	// IsLeader reports whether LeaderID is this store.
	IsLeader bool
}
