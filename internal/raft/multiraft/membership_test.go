package multiraft

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// unappliedPromotion is a group whose leader has proposed to replace the other two voters with the isolated stores 4 and 5, and
// then a write. It cannot apply the change until resumeApply is called.
type unappliedPromotion struct {
	*testCluster
	leader           *testStore
	outgoingIDs      []uint64
	term, writeIndex uint64
	resumeApply      func()
}

func startUnappliedPromotion(t *testing.T) *unappliedPromotion {
	p := &unappliedPromotion{testCluster: startGroup(t, 5, nil)}
	p.changeConfiguration([]uint64{1, 2, 3}, []uint64{4, 5})
	p.waitForConvergence(testGroup, 1, 2, 3, 4, 5)
	// No other store may lead, so a busy machine causes no handover.
	p.leader, p.outgoingIDs = p.stores[1], []uint64{2, 3}
	for _, storeID := range p.outgoingIDs {
		p.stores[storeID].cannotLead.Store(true)
	}
	waitUntil(t, "store 1 is the pinned leader", func() bool {
		p.setStarved(false)
		p.moveLeader(testGroup, p.leader.id)
		var pinned *testStore
		pinned, p.term = p.pinLeader()
		return pinned == p.leader
	})
	r, resumed := p.leader.getReplica(), make(chan struct{})
	p.resumeApply = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(p.resumeApply)
	r.mutex.Lock()
	r.applier.queueTask(applyTask{run: func() error { <-resumed; return nil }})
	r.flush()
	r.mutex.Unlock()
	waitUntil(t, "the change is proposed", func() bool {
		_, err := r.proposeConfiguration(Configuration{Voters: []uint64{1, 4, 5}})
		return err == nil
	})
	p.setIncomingIsolated(true)
	var err error
	p.writeIndex, err = r.Propose(p.term, []byte("revocation"))
	require.NoError(t, err)
	for _, storeID := range p.outgoingIDs {
		waitUntil(t, "the outgoing voter has the write", func() bool { return p.stores[storeID].getReplica().log.LastPosition().Index >= p.writeIndex })
	}
	return p
}

func (p *unappliedPromotion) setIncomingIsolated(isIsolated bool) {
	p.stores[4].isIsolated.Store(isIsolated)
	p.stores[5].isIsolated.Store(isIsolated)
}

// If the outgoing voters returned to backups, stores 4 and 5 would be a quorum without the write, and have no cold-start wait.
func TestWriteAfterAChangeOfVotersNeedsTheIncomingVoters(t *testing.T) {
	t.Parallel()
	p := startUnappliedPromotion(t)
	r := p.leader.getReplica()
	// The real acknowledgements may still be in transit.
	for _, storeID := range p.outgoingIDs {
		r.receiveMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &storeID, To: &p.leader.id, Term: &p.term, Index: new(p.writeIndex)}, 0)
	}
	require.Equal(t, p.writeIndex-1, r.Status().CommitIndex, "only the change is committed")

	p.resumeApply()
	p.setIncomingIsolated(false)
	p.setStarved(false)
	require.Contains(t, p.waitForConvergence(testGroup, 1, 4, 5), "revocation")
}

func TestLeaderThatCannotApplyAChangeOfVotersHandsOver(t *testing.T) {
	t.Parallel()
	p := startUnappliedPromotion(t)
	p.setIncomingIsolated(false)
	for _, s := range p.stores {
		s.cannotLead.Store(s == p.leader)
	}
	p.setStarved(false)
	r := p.leader.getReplica()
	waitUntil(t, "the term has ended", func() bool { return !r.isLeading(p.term) })
	p.resumeApply()
	require.Contains(t, p.waitForConvergence(testGroup, 4, 5), "revocation")
}
