package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/store/storepb"
)

// A chunk of a Raft snapshot is snapshotFormatVersion followed by a nodepb.SnapshotChunk.
const snapshotFormatVersion = 1

// OpenSnapshot implements multiraft.StateMachine. The view is opened when the applier has written
// everything that Apply has queued so far, and nothing more.
func (r *replica) OpenSnapshot() (multiraft.SnapshotSource, error) {
	source := &snapshotSource{applier: r.applier, opened: make(chan struct{})}
	if err := r.applier.enqueue(0, source.openView); err != nil {
		return nil, err
	}
	return source, nil
}

type snapshotSource struct {
	applier *applier
	opened  chan struct{}

	mutex    sync.Mutex
	view     *statedb.View
	isClosed bool
}

func (s *snapshotSource) openView() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	if s.view, err = s.applier.store.db.NewView(s.applier.shard); err == nil {
		close(s.opened)
	}
	return err
}

// Stream implements multiraft.SnapshotSource.
func (s *snapshotSource) Stream(send func(chunk []byte) error) error {
	select {
	case <-s.opened:
	case <-s.applier.running.Done():
		return s.applier.buildStoppedError()
	}
	var buffer []byte
	return streamRows(s.view, nil, func(chunk *nodepb.SnapshotChunk) error {
		buffer = encodeVersioned(buffer, snapshotFormatVersion, chunk)
		return send(buffer)
	})
}

// Close implements multiraft.SnapshotSource.
func (s *snapshotSource) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.view != nil && !s.isClosed {
		s.view.Close()
	}
	s.isClosed = true
	return nil
}

// CreateSnapshotSink implements multiraft.StateMachine. It saves most of the unarchived log, so that little is left
// for Commit, during which the replica cannot vote.
func (r *replica) CreateSnapshotSink(raftState multiraft.AppliedState) (multiraft.SnapshotSink, error) {
	if err := r.saveUnarchivedLog(); err != nil {
		return nil, err
	}
	own, err := r.readOwnHistory()
	if err != nil {
		return nil, err
	}
	return &snapshotSink{replica: r, raftState: raftState, own: own}, nil
}

type snapshotSink struct {
	replica   *replica
	raftState multiraft.AppliedState
	own       *ownHistory
	// state and staged are set by the first chunk.
	state  *storepb.AppliedState
	staged *statedb.Import
}

// Write implements multiraft.SnapshotSink.
func (s *snapshotSink) Write(encoded []byte) error {
	var chunk nodepb.SnapshotChunk
	if err := decodeVersioned(encoded, snapshotFormatVersion, &chunk); err != nil {
		return fmt.Errorf("decode snapshot chunk: %w", err)
	}
	if s.staged == nil {
		if err := s.startImport(chunk.GetPosition()); err != nil {
			return err
		}
	}
	for _, row := range chunk.GetRows() {
		if err := s.replica.checkSnapshotRow(row); err != nil {
			return err
		}
		if err := s.staged.Add(row.GetKey(), row.GetValue()); err != nil {
			return err
		}
	}
	return s.replica.checkSnapshotHistory(s.own, s.raftState.Index, &chunk)
}

func (s *snapshotSink) startImport(position *logentry.Position) (err error) {
	if position == nil {
		return errors.New("first snapshot chunk has no position")
	}
	// The decoded hash aliases the whole chunk.
	position.Hash = bytes.Clone(position.GetHash())
	if s.state, err = s.replica.buildAppliedState(s.raftState, position); err != nil {
		return err
	}
	s.staged, err = s.replica.store.db.NewImport(s.replica.shard, s.state)
	return err
}

// Commit implements multiraft.SnapshotSink.
func (s *snapshotSink) Commit() error {
	r := s.replica
	if s.staged == nil {
		return fmt.Errorf("install snapshot: shard=%d index=%d has no chunk", r.shard, s.raftState.Index)
	}
	r.endTerm()
	// Once the new state is durable, the host resets the log, after a crash too.
	if err := r.saveUnarchivedLog(); err != nil {
		return errors.Join(err, s.staged.Close())
	}
	if err := errors.Join(r.applier.install(s.staged, s.state), s.staged.Close()); err != nil {
		return err
	}
	// The old log stays readable until the host resets it, but its skipped proposals are not all known.
	r.snapshotIndex.Store(s.state.GetIndex())
	r.proposals.reset(s.state.GetIndex() + 1)
	r.committed.Store(s.state)
	r.logTail.Reset(s.state.GetIndex(), s.state.GetPosition())
	r.installedSnapshotCount.Add(1)
	return nil
}

// Abort implements multiraft.SnapshotSink.
func (s *snapshotSink) Abort() {
	if s.staged == nil {
		return
	}
	if err := s.staged.Close(); err != nil {
		s.replica.logger.Warn("staging files remain until the next start", "error", err)
	}
}
