package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
)

// formatVersion is the version of the encoded AppliedState and of nodepb.ReplicaRecord.
const formatVersion = 1

// Configuration lists the members of a group by store ID. Its slices must not be modified.
type Configuration struct {
	Voters   []uint64
	Learners []uint64
	// OutgoingVoters is the previous voter set while the configuration is joint.
	OutgoingVoters []uint64
	// NextLearners are the outgoing voters that become learners when the joint configuration ends.
	NextLearners []uint64
}

// IsJoint reports whether decisions need a majority of both Voters and OutgoingVoters.
func (c Configuration) IsJoint() bool { return len(c.OutgoingVoters) > 0 }

// HasVoter reports whether storeID is in either voter set.
func (c Configuration) HasVoter(storeID uint64) bool {
	return slices.Contains(c.Voters, storeID) || slices.Contains(c.OutgoingVoters, storeID)
}

// HasMember reports whether storeID is a voter or a learner.
func (c Configuration) HasMember(storeID uint64) bool {
	return c.HasVoter(storeID) || slices.Contains(c.Learners, storeID)
}

// equals compares with a configuration that is not joint. Both must have sorted members.
func (c Configuration) equals(target Configuration) bool {
	return !c.IsJoint() && slices.Equal(c.Voters, target.Voters) && slices.Equal(c.Learners, target.Learners)
}

// listVoters returns the union of both voter sets.
func (c Configuration) listVoters() []uint64 {
	return sortUnique(slices.Concat(c.Voters, c.OutgoingVoters))
}

// HasQuorum reports whether the stores that satisfy include form a majority of each voter set.
func (c Configuration) HasQuorum(include func(storeID uint64) bool) bool {
	return hasMajority(c.Voters, include) && (!c.IsJoint() || hasMajority(c.OutgoingVoters, include))
}

func hasMajority(voters []uint64, include func(storeID uint64) bool) bool {
	return countStores(voters, include) > len(voters)/2
}

func countStores(storeIDs []uint64, include func(storeID uint64) bool) (count int) {
	for _, storeID := range storeIDs {
		if include(storeID) {
			count++
		}
	}
	return count
}

func subtractIDs(storeIDs, removedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(storeIDs), func(storeID uint64) bool { return slices.Contains(removedIDs, storeID) })
}

// toVoterSet describes the configuration as applied at index.
func (c Configuration) toVoterSet(index uint64) *nodepb.VoterSet {
	set := &nodepb.VoterSet{Index: index, StoreIds: c.listVoters(), Joint: c.IsJoint()}
	if set.Joint {
		set.IncomingStoreIds, set.OutgoingStoreIds = c.Voters, c.OutgoingVoters
	}
	return set
}

func sortUnique(storeIDs []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(storeIDs)))
}

func (c Configuration) toConfState() *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters:         slices.Clone(c.Voters),
		Learners:       slices.Clone(c.Learners),
		VotersOutgoing: slices.Clone(c.OutgoingVoters),
		LearnersNext:   slices.Clone(c.NextLearners),
		AutoLeave:      new(c.IsJoint()),
	}
}

func convertConfState(state *raftpb.ConfState) Configuration {
	return Configuration{
		Voters:         state.GetVoters(),
		Learners:       state.GetLearners(),
		OutgoingVoters: state.GetVotersOutgoing(),
		NextLearners:   state.GetLearnersNext(),
	}
}

// AppliedState identifies the last entry that a state machine has applied.
type AppliedState struct {
	Index         uint64
	Term          uint64
	Configuration Configuration
}

// MarshalBinary returns a versioned encoding of s.
func (s AppliedState) MarshalBinary() ([]byte, error) { return s.toProto().MarshalVT() }

// UnmarshalBinary decodes the result of MarshalBinary.
func (s *AppliedState) UnmarshalBinary(data []byte) error {
	var encoded nodepb.RaftAppliedState
	if err := encoded.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decode applied state: %w", err)
	}
	if encoded.FormatVersion != formatVersion {
		return fmt.Errorf("decode applied state: format_version=%d, expected %d", encoded.FormatVersion, formatVersion)
	}
	*s = convertAppliedState(&encoded)
	return nil
}

func (s AppliedState) toProto() *nodepb.RaftAppliedState {
	return &nodepb.RaftAppliedState{
		FormatVersion:  formatVersion,
		Index:          s.Index,
		Term:           s.Term,
		Voters:         s.Configuration.Voters,
		Learners:       s.Configuration.Learners,
		OutgoingVoters: s.Configuration.OutgoingVoters,
		NextLearners:   s.Configuration.NextLearners,
	}
}

func convertAppliedState(encoded *nodepb.RaftAppliedState) AppliedState {
	return AppliedState{
		Index: encoded.GetIndex(),
		Term:  encoded.GetTerm(),
		Configuration: Configuration{
			Voters:         encoded.GetVoters(),
			Learners:       encoded.GetLearners(),
			OutgoingVoters: encoded.GetOutgoingVoters(),
			NextLearners:   encoded.GetNextLearners(),
		},
	}
}
