package store

import (
	"bytes"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
	"github.com/tessaly/registry/internal/store/storepb"
)

// maxEpochTailBytes bounds the log that a seed keeps for the other voters, so that it fits into one message.
const maxEpochTailBytes = 8 << 20

// EpochTransition is what turns a replica of the seed's earlier history into the first state of its epoch. Until a
// second voter has that state the shard cannot serve, and a snapshot of a large shard takes minutes. It is immutable.
type EpochTransition struct {
	Epoch uint64
	// tail is the end of the seed's earlier log, and last the position after it.
	tail []multiraft.Entry
	last *logentry.Position
	// first holds the epoch's own rows.
	first *logentry.Entry
	state *storepb.AppliedState
}

// ReadFrom returns the writes that follow position. The result is nil unless position is in the kept end of the history.
func (t *EpochTransition) ReadFrom(position *logentry.Position) (*nodepb.ReadEpochStartResponse, error) {
	log := &survivingLog{last: position}
	if err := log.extend(t.tail, 0); err != nil || !bytes.Equal(log.last.GetHash(), t.last.GetHash()) {
		return nil, err
	}
	state, err := t.state.MarshalVT()
	return &nodepb.ReadEpochStartResponse{Entries: append(log.entries, t.first), State: state}, err
}

// JoinEpoch replaces the shard's retired replica with the first state of epoch, which it derives with the result of the
// seed's EpochTransition.ReadFrom. It returns false, and changes nothing, if read returns nil. Like StartEpoch it is atomic.
func (s *Store) JoinEpoch(shard uint32, epoch uint64, read func(*logentry.Position) (*nodepb.ReadEpochStartResponse, error)) (bool, error) {
	builder, err := s.openEpochBuilder(EpochStart{Shard: shard, Epoch: epoch})
	if err != nil {
		return false, err
	}
	defer builder.close()
	if builder.own.last.GetSequence() == 0 {
		return false, nil
	}
	response, err := read(builder.own.last)
	if err != nil || response == nil {
		return false, err
	}
	state := new(storepb.AppliedState)
	if err := state.UnmarshalVT(response.GetState()); err != nil {
		return false, fmt.Errorf("join epoch=%d: shard=%d: decode state: %w", epoch, shard, err)
	}
	if state.GetIndex() != epoch {
		return false, fmt.Errorf("join epoch=%d: shard=%d: the seed's state has index=%d", epoch, shard, state.GetIndex())
	}
	return true, builder.installEntries(response.GetEntries(), state)
}

// FindMissingPositions returns the positions that the store's replicas, the uncommitted ends of their logs included, lack.
func (s *Store) FindMissingPositions(positions []*nodepb.WitnessedPosition) (missing []*nodepb.WitnessedPosition, err error) {
	logs := map[uint32]*survivingLog{}
	for _, observed := range positions {
		shard := observed.GetShard()
		if logs[shard] == nil {
			found := s.getReplica(shard)
			if found == nil {
				return nil, fmt.Errorf("shard=%d has no replica on this store", shard)
			}
			if logs[shard], err = found.readSurvivingLog(); err != nil {
				return nil, err
			}
		}
		if !logs[shard].includes(observed.GetPosition()) {
			missing = append(missing, observed)
		}
	}
	return missing, nil
}
