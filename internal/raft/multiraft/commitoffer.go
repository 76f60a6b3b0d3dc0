package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/raftlog"
)

// An entry is committed once a quorum has acknowledged it in its own term, whether or not its leader knows that. So a leader can
// offer its acknowledgement to a gateway store (a gateway's local store), if the two are a quorum. That store adds its own, and learns of the commit
// a round trip sooner. See journal/commit-offers.md.

// maxAcknowledgementWaiters bounds the waiters of a replica whose log does not advance.
const maxAcknowledgementWaiters = 256

// OfferCommit calls send once the leader's own entry at index is durable, if it is a quorum with gatewayStoreID. It may never
// call it. send runs under the replica's lock. The caller then calls Host.Flush.
func (r *Replica) OfferCommit(term, index, gatewayStoreID uint64, send func(*nodepb.CommitOffer)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSettled := r.applied.Index >= r.changeIndex && !r.configuration.IsJoint()
	if r.node == nil || !r.leadership.IsLeader || r.leadership.Term != term || !isSettled ||
		!r.configuration.HasQuorum(func(voter uint64) bool { return r.isSelf(voter) || voter == gatewayStoreID }) {
		return
	}
	incarnations := r.host.incarnations
	r.host.output.requireLogWrite()
	// A spare follower would otherwise start its fsync only after the leader's.
	r.host.getPeer(gatewayStoreID).appendLink.enqueue(outgoing{precedesOffer: true})
	r.writer.acknowledgements.addWaiter(raftlog.Position{Index: index, Term: term}, func() {
		// An incarnation of the gateway store that is verified after this reading finds the entry in this log.
		send(&nodepb.CommitOffer{
			Group: r.group, Term: term, Index: index, LeaderId: r.host.options.StoreID,
			LeaderIncarnation: incarnations.getOwn(), WitnessIncarnation: incarnations.getHighest(gatewayStoreID),
		})
	})
}

// AcceptCommitOffer takes an offer that names this store as its gateway store, and calls onCommit once the entry is durable here
// too. It may never call it. onCommit runs under the replica's lock.
func (h *Host) AcceptCommitOffer(offer *nodepb.CommitOffer, onCommit func()) {
	r := h.Replica(offer.GetGroup())
	if r == nil {
		return
	}
	r.mutex.Lock()
	r.writer.acknowledgements.addWaiter(raftlog.Position{Index: offer.GetIndex(), Term: offer.GetTerm()}, func() {
		isSuperseded := offer.GetWitnessIncarnation() > h.incarnations.getOwn() ||
			h.incarnations.isSuperseded(offer.GetLeaderId(), offer.GetLeaderIncarnation())
		if r.node != nil && !isSuperseded {
			onCommit()
		}
	})
	isWaiting := len(r.writer.acknowledgements.waiters) > 0
	r.mutex.Unlock()
	if isWaiting {
		h.flushSpareWrite()
	}
}

// acknowledgements follows the successful append responses that a replica sends to its leader, which may be itself. Each
// is sent once its entries are durable. The replica's mutex guards it.
type acknowledgements struct {
	// last has the term of the response, and not that of its entry.
	last    raftlog.Position
	waiters []acknowledgementWaiter
}

type acknowledgementWaiter struct {
	position raftlog.Position
	notify   func()
}

// addWaiter has notify called once the replica has acknowledged position.Index in position.Term.
func (a *acknowledgements) addWaiter(position raftlog.Position, notify func()) {
	if added := (acknowledgementWaiter{position, notify}); !a.tryFinish(added) && len(a.waiters) < maxAcknowledgementWaiters {
		a.waiters = append(a.waiters, added)
	}
}

func (a *acknowledgements) recordResponse(response *raftpb.Message) {
	position := raftlog.Position{Index: response.GetIndex(), Term: response.GetTerm()}
	if response.GetType() == raftpb.MsgAppResp && !response.GetReject() && a.last.IsOlderThan(position) {
		a.last = position
		a.waiters = slices.DeleteFunc(a.waiters, a.tryFinish)
	}
}

// tryFinish drops a waiter of an earlier term, whose entry may have been replaced.
func (a *acknowledgements) tryFinish(waiter acknowledgementWaiter) bool {
	if a.last.IsOlderThan(waiter.position) {
		return false
	}
	if a.last.Term == waiter.position.Term {
		waiter.notify()
	}
	return true
}
