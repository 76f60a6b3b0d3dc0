package multiraft

import (
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// verificationRoundCount is two because a leader can commit with this replica's old acknowledgement and
// that of a follower which has already replied, and then lose its own unsynced copy in a crash. Once
// every voter has replied, no such commit can follow, and the second round sees all earlier ones.
const verificationRoundCount = 2

// verification decides when the reports of other stores bound everything that a replica may have promised
// and then lost with its disk: its votes by a term, its acknowledgements by a log position. It
// performs no I/O and reads no clock.
type verification struct {
	storeID uint64
	// shareZone is Options.ShareZone.
	shareZone func(firstID, secondID uint64) bool
	// incarnation is the store's. A report counts only if its sender has seen no higher one.
	incarnation uint64
	// isResuming means that the replica was verified in this incarnation, or bootstrapped in the store's first. It then
	// only has to rule out a later one.
	isResuming bool
	// seal, if set, names the only store that need know of a later incarnation.
	seal *nodepb.Seal
	// hasColdStarts makes a round need protectsLostWrites too.
	hasColdStarts bool
	// wasUncompared holds the stores whose reply in the previous round was uncompared.
	wasUncompared map[uint64]bool
	// round counts the completed rounds. A report counts only if it was requested in the current one.
	round   int
	replied map[uint64]bool
	// reports holds each store's latest report, this store's included.
	reports map[uint64]*nodepb.ReplicaReport
	// contacts have sent Raft messages. They may know a newer configuration than the voters asked.
	contacts map[uint64]bool

	// positions holds the newest position that each store has reported.
	positions map[uint64]raftlog.Position

	highestTerm uint64
	// newestPosition is the newest of the positions of listLogSources.
	newestPosition raftlog.Position
	// tail is set once the verification is complete.
	tail *tailCopy
}

func newVerification(storeID uint64, own *nodepb.ReplicaReport, shareZone func(firstID, secondID uint64) bool) *verification {
	q := &verification{
		storeID: storeID, replied: map[uint64]bool{}, reports: map[uint64]*nodepb.ReplicaReport{}, contacts: map[uint64]bool{},
		positions: map[uint64]raftlog.Position{}, shareZone: shareZone,
	}
	q.addReport(storeID, 0, own)
	return q
}

func getReportedPosition(report *nodepb.ReplicaReport) raftlog.Position {
	return raftlog.Position{Index: report.GetLogIndex(), Term: report.GetLogTerm()}
}

func (q *verification) addContact(storeID uint64) { q.contacts[storeID] = true }

func (q *verification) isComplete() bool { return q.round == verificationRoundCount }

// canResume reports whether the replica has lost nothing, and may start as it is.
func (q *verification) canResume() bool {
	if q.isSealConfirmed() {
		return true
	}
	voterSets, _ := q.listVoterSets()
	return q.isResuming && (q.round > 0 ||
		q.describeReplies(q.replied).excludeLaterIncarnation(voterSets) && (q.seal == nil || q.replied[q.seal.WitnessStoreId]))
}

func (q *verification) describeReplies(replied map[uint64]bool) Replies {
	return Replies{
		StoreID: q.storeID, ShareZone: q.shareZone,
		HasReplied: func(storeID uint64) bool { return replied[storeID] },
		IsVerified: func(storeID uint64) bool { return q.reports[storeID].GetVerified() },
	}
}

// isSealConfirmed reports whether the witness has confirmed that no replica has started from this disk or another copy since the seal.
func (q *verification) isSealConfirmed() bool {
	return q.seal.GetNonce() != 0 && q.reports[q.seal.WitnessStoreId].GetSealNonce() == q.seal.Nonce && q.reports[q.storeID].Term == q.seal.Term
}

// addReport records a reply to a request that was sent while q.round was requestRound.
func (q *verification) addReport(storeID uint64, requestRound int, report *nodepb.ReplicaReport) {
	if requestRound != q.round || q.isComplete() {
		return
	}
	q.reports[storeID], q.replied[storeID] = report, true
	q.highestTerm = max(q.highestTerm, report.GetTerm())
	if position := getReportedPosition(report); q.positions[storeID].IsOlderThan(position) {
		q.positions[storeID] = position
	}
	q.newestPosition = q.positions[q.storeID]
	for _, sourceID := range q.listLogSources() {
		if q.newestPosition.IsOlderThan(q.positions[sourceID]) {
			q.newestPosition = q.positions[sourceID]
		}
	}
	for !q.isComplete() && (q.canVerifyWith(q.replied) && q.protectsLostWrites() || q.isConfirmedNonVoter()) {
		q.round, q.wasUncompared = q.round+1, q.listUncomparedStores()
		clear(q.replied)
	}
}

// listVoterSets returns the voter sets of the newest applied configuration and of all later changes. Unless isExact, a report
// of an earlier release has only listed their members.
func (q *verification) listVoterSets() (sets [][]uint64, isExact bool) {
	var newest *nodepb.VoterSet
	for _, report := range q.reports {
		if report.GetApplied().GetIndex() > newest.GetIndex() {
			newest = report.GetApplied()
		}
	}
	sets, isExact = [][]uint64{newest.GetIncomingStoreIds(), newest.GetOutgoingStoreIds()}, true
	if len(newest.GetIncomingStoreIds()) == 0 {
		sets, isExact = [][]uint64{newest.GetStoreIds()}, !newest.GetJoint()
	}
	for _, report := range q.reports {
		for _, pending := range report.GetPending() {
			switch {
			case pending.GetIndex() <= newest.GetIndex():
			case len(pending.GetIncomingStoreIds()) == 0:
				sets, isExact = append(sets, pending.GetStoreIds()), false
			default:
				sets = append(sets, pending.GetIncomingStoreIds())
			}
		}
	}
	return sets, isExact
}

// listVoters returns the members of listVoterSets.
func (q *verification) listVoters() []uint64 {
	sets, _ := q.listVoterSets()
	return sortUnique(slices.Concat(sets...))
}

// listLogSources returns the stores whose logs cover what is or may still be committed: the voters, and a leader that has not
// applied its removal yet. Another removed voter's uncommitted entries would make a required position that no candidate meets.
func (q *verification) listLogSources() []uint64 {
	sourceIDs := q.listVoters()
	for storeID, report := range q.reports {
		if report.GetLeading() {
			sourceIDs = append(sourceIDs, storeID)
		}
	}
	return sortUnique(sourceIDs)
}

// listAwaitedStores returns the other voters that have not replied in this round, or may have entries to copy.
func (q *verification) listAwaitedStores() []uint64 {
	return slices.DeleteFunc(q.listVoters(), func(storeID uint64) bool {
		return storeID == q.storeID || q.replied[storeID] || q.tail != nil && q.tail.isUnable[storeID]
	})
}

// listRecipients returns the stores to ask. It includes those that have replied, because a later
// reply can name a leader or a newer configuration.
func (q *verification) listRecipients() []uint64 {
	recipients := sortUnique(slices.AppendSeq(q.listLogSources(), maps.Keys(q.contacts)))
	return slices.DeleteFunc(recipients, func(storeID uint64) bool { return storeID == q.storeID })
}

// canVerifyWith reports whether the replies of these stores are enough for a round.
func (q *verification) canVerifyWith(replied map[uint64]bool) bool {
	sets, isExact := q.listVoterSets()
	replies, voters := q.describeReplies(replied), slices.Concat(sets...)
	return len(voters) > 0 && (replies.includeAll(voters) || isExact && replies.CanVerify(sets))
}

// isConfirmedNonVoter lets a learner start while a voter is down, as it must to replace that voter.
// If the leader of the highest term has a settled configuration without this store as a voter, and a
// majority of its voters knows no later term, then no quorum that counts this store is being formed.
func (q *verification) isConfirmedNonVoter() bool {
	for storeID := range q.replied {
		report := q.reports[storeID]
		voters := report.GetApplied().GetStoreIds()
		if report.GetLeading() && report.GetTerm() == q.highestTerm && len(report.GetPending()) == 0 && !report.GetApplied().GetJoint() &&
			!slices.Contains(voters, q.storeID) && q.describeReplies(q.replied).includeMajority(voters) {
			return true
		}
	}
	return false
}

// computeStartState returns the hard state and required position with which the replica may start. The replica may
// have voted in the highest reported term, so its vote there is spent, on itself.
func (q *verification) computeStartState(state raftlog.HardState, last raftlog.Position) (raftlog.HardState, raftlog.Position) {
	if state.Term < q.highestTerm || state.Vote == 0 {
		state.Term, state.Vote = q.highestTerm, q.storeID
	}
	if last.IsOlderThan(q.newestPosition) {
		return state, q.newestPosition
	}
	return state, raftlog.Position{}
}
