package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// In the sequences of this file, two majorities of five or nine voters have only one store in common, in different incarnations.

// slowElectionTimeout lets a store restart while a candidate or leader without a majority keeps its term.
const slowElectionTimeout = 2 * time.Second

var splitSequences = []voterSequence{
	{"forgotten-acknowledgement", func(r *run) bool { return r.splitVoters(r.forgetAcknowledgement) }},
	{"forgotten-vote", func(r *run) bool { return r.splitVoters(r.forgetVote) }},
	{"duplicate-process", func(r *run) bool { return r.splitVoters(r.duplicateProcess) }},
}

// split divides the first shard's voters. near and pivot are a majority with the earlier incarnation of shared. far and pivot
// verify its later one, with which far is a majority.
type split struct {
	near, far     []*server
	shared, pivot *server
}

func (r *run) splitVoters(inject func(split) bool) bool {
	if !r.makeVoterCountOdd() {
		return false
	}
	r.suspendBalancing()
	voters := r.listVoters()
	farCount := len(voters) / 2
	s := split{shared: voters[0], pivot: voters[1], far: slices.Clip(voters[2 : 2+farCount]), near: slices.Clip(voters[2+farCount:])}
	r.logger.Info("splitting the voters", "near", s.near, "far", s.far, "shared", s.shared, "pivot", s.pivot)
	return inject(s)
}

// moveLeader leaves time for the first shard's election.
func (r *run) moveLeader(leader, successor *server) {
	if leader != nil {
		r.transferShardTo(0, leader, successor)
	}
	time.Sleep(100 * time.Millisecond)
}

// restartBesideFar starts the shared store on its older disk, and leaves time for its verification. near does not hear of that.
func (r *run) restartBesideFar(s split, rollBack func()) (heal func()) {
	heal = cutLinks(listLinksBetween(s.near, []*server{s.shared}))
	rollBack()
	r.startServers(s.shared)
	time.Sleep(drawDuration(200*time.Millisecond, 500*time.Millisecond))
	return heal
}

// forgetAcknowledgement lets the pivot complete a majority for entries that the shared store has acknowledged and lost.
func (r *run) forgetAcknowledgement(s split) bool {
	r.moveLeader(r.findLeader(0), s.near[0])
	rollBack := takeSnapshots([]*server{s.shared})
	defer cutLinks(listLinksBetween(s.near, s.far))()
	reachPivot := cutLinks(listLinksBetween(s.near, []*server{s.pivot}))
	time.Sleep(time.Second)
	defer r.restartBesideFar(s, rollBack)()
	defer cutLinks(listLinksBetween([]*server{s.pivot}, append(s.far, s.shared)))()
	reachPivot()
	time.Sleep(3 * slowElectionTimeout)
	// A shard that has stopped would otherwise fail the run only after recoveryBound, which can exceed the allocation limit.
	return r.recordWait(history.AwaitRecovery, recoveryBound, func(context.Context) error {
		if r.hasProblem("committed writes that the stores lack") {
			return errors.New("a node knows of committed writes that the stores lack")
		}
		return nil
	})
}

// forgetVote lets the shared store vote twice in one term. The first candidate then receives the pivot's vote.
func (r *run) forgetVote(s split) bool {
	r.moveLeader(r.findLeader(0), s.pivot)
	rollBack, pivot := takeSnapshots([]*server{s.shared}), []*server{s.pivot}
	defer cutLinks(listLinksBetween(s.near, s.far))()
	reachPivot, reconnectShared := cutLinks(listLinks(s.near, pivot)), cutLinks(listLinks(pivot, []*server{s.shared}))
	r.moveLeader(s.pivot, s.near[0])
	defer r.restartBesideFar(s, combine(rollBack, reconnectShared))()
	defer cutLinks(listLinks(append(s.far, s.shared), pivot))()
	r.moveLeader(s.pivot, s.far[0])
	reachPivot()
	time.Sleep(slowElectionTimeout / 2)
	return r.recordWait(history.AwaitRecovery, recoveryBound, func(context.Context) error {
		leaders := filter(r.listReplicas()[1], func(replica replicaStatus) bool { return replica.Leading })
		if len(leaders) > 1 && leaders[0].Term == leaders[1].Term {
			return fmt.Errorf("term=%d has two leaders: %v", leaders[0].Term, leaders)
		}
		return nil
	})
}

// duplicateProcess runs the shared store twice, and lets the pivot change sides once it has verified the second process.
func (r *run) duplicateProcess(s split) bool {
	first, pivot := slices.Concat(s.near, []*server{s.shared}), []*server{s.pivot}
	defer cutLinks(listLinksBetween(first, s.far))()
	reachPivot, second := cutLinks(listLinksBetween(first, pivot)), r.createSecondMachine(s.shared)
	cutLinks(listLinksBetween(first, []*server{second}))
	s.shared.isSuperseded = true
	setRoutes(s.far, s.shared, second.Machine)
	r.startServers(second)
	time.Sleep(drawDuration(200*time.Millisecond, time.Second))
	defer cutLinks(listLinksBetween(pivot, append(s.far, second)))()
	time.Sleep(drawDuration(0, 2*slowElectionTimeout))
	reachPivot()
	time.Sleep(2 * slowElectionTimeout)

	s.shared.CutPower()
	second.CutPower()
	s.shared.isSuperseded = false
	s.shared.Disk.CopyFrom(second.Disk)
	setRoutes(s.far, s.shared, nil)
	return true
}
