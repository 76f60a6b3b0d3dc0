package raftlog

import (
	"errors"

	"go.etcd.io/raft/v3"
)

var (
	// ErrCorrupt means that data which was once durable is damaged or missing.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrClosed means that the log was closed before the operation finished.
	ErrClosed = errors.New("raft log is closed")
	// ErrCompacted means that the requested index has been truncated.
	ErrCompacted = raft.ErrCompacted
	// ErrUnavailable means that the requested entry is not in the log.
	ErrUnavailable = raft.ErrUnavailable
)
