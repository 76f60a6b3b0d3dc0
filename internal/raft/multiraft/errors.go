package multiraft

import (
	"errors"

	"github.com/tessaly/registry/internal/raft/raftlog"
)

var (
	// ErrNotLeader means that the store does not lead the group in the required term, or is handing
	// the leadership over. Nothing entered the log.
	ErrNotLeader = errors.New("not the leader")
	// ErrOverloaded means that a queue is full. Nothing entered it, and the call may be retried.
	ErrOverloaded = errors.New("raft queue is full")
	// ErrStopped means that the replica was removed or the host has stopped.
	ErrStopped = errors.New("replica is stopped")
	// ErrChangePending means that an earlier configuration change or the inherited log is not yet
	// applied. The call may be retried.
	ErrChangePending = errors.New("configuration change is pending")
	// ErrNotReady means that a store cannot take the requested role yet, because it is behind,
	// unreachable or unable to lead. The call may be retried.
	ErrNotReady = errors.New("member is not ready")
	// ErrCompacted means that the requested entries have been truncated from the log.
	ErrCompacted = raftlog.ErrCompacted
	// ErrCorrupt means that the data directory has lost durable data. The store must rejoin with an
	// empty directory and a new store ID.
	ErrCorrupt = raftlog.ErrCorrupt
)
