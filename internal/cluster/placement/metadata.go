package placement

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/topology"
)

// metadataState is the state machine of the metadata group. Each entry is a whole topology whose version
// is one above a committed one, so the log decides between proposals of one version: the first wins.
// That is the rule of topology.Cache.Update, so the persisted cache is the state. The cache may be ahead
// of the log, with a committed version from a peer; entries up to that version then change nothing.
type metadataState struct {
	cache *topology.Cache
	// path is the file of the applied state, which is written after the cache.
	path         string
	opened       multiraft.AppliedState
	appliedIndex atomic.Uint64
}

// OpenMetadataState opens the metadata group's state machine, which records its applied state at path.
func OpenMetadataState(cache *topology.Cache, path string) (multiraft.StateMachine, error) {
	state := &metadataState{cache: cache, path: path}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata state: %w", err)
	}
	if state.opened, err = decodeAppliedFile(data); err != nil {
		return nil, fmt.Errorf("%w: metadata state %s: %w", multiraft.ErrCorrupt, path, err)
	}
	if cache.Get() == nil {
		return nil, fmt.Errorf("%w: metadata state %s has applied_index=%d, but the topology file is missing", multiraft.ErrCorrupt, path, state.opened.Index)
	}
	if _, hasChecksum := cutChecksum(data); !hasChecksum {
		return state, state.recordApplied(state.opened)
	}
	state.appliedIndex.Store(state.opened.Index)
	return state, nil
}

func (s *metadataState) AppliedState() multiraft.AppliedState { return s.opened }

func (s *metadataState) Apply(entries []multiraft.Entry, applied multiraft.AppliedState) error {
	for _, entry := range entries {
		if err := s.applyEntry(entry.Data); err != nil {
			return fmt.Errorf("apply metadata entry: index=%d: %w", entry.Index, err)
		}
	}
	return s.recordApplied(applied)
}

func (s *metadataState) applyEntry(data []byte) error {
	entry := &nodepb.MetadataEntry{}
	if err := entry.UnmarshalVT(data); err != nil {
		return err
	}
	return s.cache.Update(entry.Topology)
}

func (s *metadataState) recordApplied(applied multiraft.AppliedState) error {
	data, err := applied.MarshalBinary()
	if err != nil {
		return err
	}
	if err := atomicfile.Write(s.path, appendChecksum(data), 0o600); err != nil {
		return err
	}
	s.appliedIndex.Store(applied.Index)
	return nil
}

func (s *metadataState) ObserveLeadership(multiraft.Leadership) {}

func (s *metadataState) TruncatableIndex() uint64 { return s.appliedIndex.Load() }

func (s *metadataState) OpenSnapshot() (multiraft.SnapshotSource, error) {
	data, err := (&nodepb.MetadataEntry{Topology: s.cache.Get()}).MarshalVT()
	return metadataSnapshot(data), err
}

func (s *metadataState) CreateSnapshotSink(applied multiraft.AppliedState) (multiraft.SnapshotSink, error) {
	return &metadataSink{state: s, applied: applied}, nil
}

func (s *metadataState) Close() error { return nil }

// Destroy keeps the topology, which every node needs.
func (s *metadataState) Destroy() error { return atomicfile.Remove(s.path) }

// metadataSnapshot is an encoded MetadataEntry.
type metadataSnapshot []byte

func (s metadataSnapshot) Stream(send func(chunk []byte) error) error { return send(s) }

func (s metadataSnapshot) Close() error { return nil }

type metadataSink struct {
	state   *metadataState
	applied multiraft.AppliedState
	data    []byte
}

func (s *metadataSink) Write(chunk []byte) error {
	if size := len(s.data) + len(chunk); size > multiraft.MaxProposalSize {
		return fmt.Errorf("receive metadata snapshot: size=%d, expected at most %d", size, multiraft.MaxProposalSize)
	}
	s.data = append(s.data, chunk...)
	return nil
}

func (s *metadataSink) Commit() error {
	if err := s.state.applyEntry(s.data); err != nil {
		return fmt.Errorf("install metadata snapshot: %w", err)
	}
	return s.state.recordApplied(s.applied)
}

func (s *metadataSink) Abort() {}
