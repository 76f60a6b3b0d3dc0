package multiraft

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

func validateMembers(voters, learners []uint64) error {
	members := slices.Concat(voters, learners)
	if len(voters) == 0 || len(members) > MaxMemberCount || slices.Contains(members, 0) || len(sortUnique(members)) != len(members) {
		return fmt.Errorf("voters=%016x learners=%016x, expected at least one voter and at most %d distinct nonzero store IDs",
			voters, learners, MaxMemberCount)
	}
	return nil
}

// ChangeConfiguration moves the group to the given members, through a joint configuration if the
// voters change, and waits until the result is applied. Only the leader accepts it. A new voter must
// be a learner that has caught up, and a majority of the new voters must be active. A leader that
// removes itself leaves the group without one for an election timeout, so transfer first.
//
// If ctx ends or the leadership is lost after the proposal, the change may still take effect.
func (r *Replica) ChangeConfiguration(ctx context.Context, voters, learners []uint64) error {
	err := validateMembers(voters, learners)
	if err == nil {
		err = r.host.options.ValidateVoters(r.group, voters)
	}
	if err == nil {
		err = r.changeConfiguration(ctx, Configuration{Voters: sortUnique(voters), Learners: sortUnique(learners)})
	}
	if err != nil {
		return fmt.Errorf("change configuration: group=%d: %w", r.group, err)
	}
	return nil
}

func (r *Replica) changeConfiguration(ctx context.Context, target Configuration) error {
	term, err := r.proposeConfiguration(target)
	if err != nil {
		return err
	}
	for {
		r.mutex.Lock()
		applied, current, signal := r.applied.Configuration, r.configuration, r.configurationSignal
		r.mutex.Unlock()
		// A leader that removes itself steps down before the state machine has the result.
		isLeading := r.isLeading(term)
		if applied.equals(target) || !isLeading && current.equals(target) {
			return nil
		} else if !isLeading {
			return fmt.Errorf("term=%d ended before the change was applied", term)
		}
		select {
		case <-signal:
		case <-r.ctx.Done():
			return ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// signalConfigurationWaiters requires r.mutex.
func (r *Replica) signalConfigurationWaiters() {
	close(r.configurationSignal)
	r.configurationSignal = make(chan struct{})
}

// proposeConfiguration returns the term of the proposal. The change is computed from a configuration
// that nothing in the log can alter first, so applying it cannot fail on any replica.
func (r *Replica) proposeConfiguration(target Configuration) (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkProposer(); err != nil {
		return 0, err
	}
	current := r.configuration
	if r.applied.Index < r.changeIndex || current.IsJoint() || r.applied.Configuration.IsJoint() {
		return 0, ErrChangePending
	}
	if current.equals(target) {
		return r.leadership.Term, nil
	}
	if err := r.checkVotersReady(target.Voters); err != nil {
		return 0, err
	}
	if r.node.ProposeConfChange(buildConfigurationChange(current, target)) != nil {
		return 0, ErrOverloaded
	}
	r.flush()
	if r.changeIndex = r.lastIndex; !slices.Equal(current.Voters, target.Voters) {
		r.voterChangeIndex = r.changeIndex
	}
	return r.leadership.Term, nil
}

// hasUnappliedVoterChange requires r.mutex.
func (r *Replica) hasUnappliedVoterChange() bool { return r.applied.Index < r.voterChangeIndex }

// limitAcknowledgement keeps the outgoing voters from committing the entries after a change alone, as they would until Raft has
// applied it. Their rollback would then leave incoming voters that know the change, lack those entries, and have no cold-start wait.
// The acknowledgements of the entry that ends the joint configuration cover the rest. It requires r.mutex.
func (r *Replica) limitAcknowledgement(response *raftpb.Message) {
	if r.hasUnappliedVoterChange() && !response.GetReject() && response.GetIndex() > r.voterChangeIndex {
		response.Index = new(r.voterChangeIndex)
	}
}

// checkVotersReady refuses a change that would leave the group unable to commit. It requires r.mutex.
func (r *Replica) checkVotersReady(voters []uint64) error {
	followers := r.listFollowers()
	for _, storeID := range voters {
		if !r.configuration.HasVoter(storeID) && !findFollower(followers, storeID).CaughtUp {
			return fmt.Errorf("%w: new voter store_id=%016x is not a learner that has caught up", ErrNotReady, storeID)
		}
	}
	if !hasMajority(voters, func(storeID uint64) bool { return r.isSelf(storeID) || findFollower(followers, storeID).Active }) {
		return fmt.Errorf("%w: no majority of voters=%016x is active", ErrNotReady, voters)
	}
	isPrompt := func(storeID uint64) bool {
		follower := findFollower(followers, storeID)
		return r.isSelf(storeID) || follower.Active && !follower.IsSlow() && !follower.HasFailed()
	}
	if r.configuration.HasQuorum(isPrompt) && !hasMajority(voters, isPrompt) {
		return fmt.Errorf("%w: every majority of voters=%016x needs a store that is slow or behind", ErrNotReady, voters)
	}
	return nil
}

func buildConfigurationChange(current, target Configuration) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	addChanges := func(changeType raftpb.ConfChangeType, storeIDs, except []uint64) {
		for _, storeID := range storeIDs {
			if !slices.Contains(except, storeID) {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: &storeID})
			}
		}
	}
	addChanges(raftpb.ConfChangeAddNode, target.Voters, current.Voters)
	addChanges(raftpb.ConfChangeAddLearnerNode, target.Learners, current.Learners)
	addChanges(raftpb.ConfChangeRemoveNode, slices.Concat(current.Voters, current.Learners), slices.Concat(target.Voters, target.Learners))
	if !slices.Equal(current.Voters, target.Voters) {
		change.Transition = raftpb.ConfChangeTransitionJointImplicit.Enum()
	}
	return change
}

// resumeJointExit requires r.mutex. Raft proposes to leave a joint configuration only when it applies
// an entry, and drops that proposal during a transfer, so an idle group needs one more entry.
func (r *Replica) resumeJointExit() {
	if r.configuration.IsJoint() && r.applied.Index == r.lastIndex {
		_ = r.node.Propose(nil) // The next tick repeats a dropped proposal.
	}
}
