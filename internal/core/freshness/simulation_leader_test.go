package freshness_test

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/core/freshness"
)

// simulatedLeader is a store during one term. It plays the store's part around freshness.Leader.
type simulatedLeader struct {
	simulator *simulator
	term      uint64
	config    freshness.LeaderConfig
	// protocol is nil until the inherited log is applied, and again after the leader has stepped down.
	protocol *freshness.Leader
	// log has the inherited entries and the proposals, of which the first committedCount have reached a quorum.
	log            []logEntry
	committedCount int
	stalledUntil   time.Duration
	// applied lags behind the committed log.
	applied uint64
	// unacknowledged lists the writes that wait for their release.
	unacknowledged []pendingWrite
	released       uint64
	// sent is each gateway's position in the stream.
	sent map[*simulatedGateway]uint64
}

type pendingWrite struct {
	sequence, revealedAtStart uint64
	// isPromised lets a local store reveal the write at its commit, before the leader knows of that (rule 20).
	isPromised bool
}

func (w *simulator) currentLeader() *simulatedLeader { return w.leaders[len(w.leaders)-1] }

// ReadTerm and ConfirmTerm are those of every gateway's freshness.LocalStore.
func (w *simulator) ReadTerm() uint64 { return w.currentLeader().term }

func (w *simulator) ConfirmTerm() uint64 {
	w.confirmationTime = w.now
	return w.ReadTerm()
}

// electLeader starts a term. The previous leader keeps running for a while, but reaches no quorum.
func (w *simulator) electLeader() {
	if len(w.leaders) > 0 {
		deposed := w.currentLeader()
		uncommitted := deposed.log[deposed.committedCount:]
		survivorCount := pickOne(w, 0, len(uncommitted), w.random.IntN(len(uncommitted)+1))
		w.history.entries = append(w.history.entries, uncommitted[:survivorCount]...)
		w.schedule(w.drawFaultDuration(), func() { deposed.protocol = nil })
	}
	elected := &simulatedLeader{
		simulator:      w,
		term:           uint64(len(w.leaders) + 1),
		log:            slices.Clone(w.history.entries),
		committedCount: len(w.history.entries),
		applied:        w.history.lastSequence(),
		sent:           make(map[*simulatedGateway]uint64),
		config: freshness.LeaderConfig{
			LeaseDuration: pickOne(w, w.leaseDurations...),
			Margin:        250 * time.Millisecond,
			MaxHolders:    pickOne(w, 2, 8, 8),
		},
	}
	w.leaders = append(w.leaders, elected)
	w.replicateToMajority(elected, elected.committedCount)
	confirmationTime := w.confirmationTime
	w.schedule(w.drawDelay(), func() {
		if elected != w.currentLeader() {
			return
		}
		_, roster := w.history.buildState(elected.applied)
		elected.protocol = freshness.NewLeader(elected.config, w.now, confirmationTime, elected.applied, roster)
		w.repeat(30*time.Millisecond, elected.tick)
	})
}

func (l *simulatedLeader) tick() bool {
	if l.protocol == nil {
		return false
	}
	if roster, ok := l.protocol.ProposeRoster(l.simulator.now); ok {
		_, previous := l.simulator.history.buildState(l.applied)
		l.propose(logEntry{roster: &roster})
		l.interruptRosterChange(len(previous.Holders) > 0 && roster.LeaseBound > previous.LeaseBound)
	}
	l.publish()
	for _, gateway := range l.simulator.gateways {
		l.sendUpdate(gateway)
	}
	return true
}

// interruptRosterChange sometimes stalls replication and then cuts the leader's zone off, so that a term
// ends with a roster change that may or may not survive. Random faults rarely hit that interval.
func (l *simulatedLeader) interruptRosterChange(isBoundRaised bool) {
	w := l.simulator
	if w.now > faultPhase-10*time.Second || !isBoundRaised && w.random.IntN(4) != 0 {
		return
	}
	stall := w.drawFaultDuration()
	l.stalledUntil = w.now + stall
	// The likeliest victim is a gateway that the change removes, and that returns during the stall.
	gateway := pickOne(w, w.gateways...)
	if index := slices.IndexFunc(w.gateways, func(g *simulatedGateway) bool { return w.now < g.isolatedUntil }); index >= 0 {
		gateway = w.gateways[index]
		gateway.isolatedUntil = w.now
	}
	w.schedule(stall, func() { w.cutZone(gateway, w.drawFaultDuration()) })
}

// cutZone leaves a gateway with the current leader, while the majority elects another.
func (w *simulator) cutZone(gateway *simulatedGateway, duration time.Duration) {
	gateway.isolatedUntil, gateway.isolatedWith = w.now+duration, w.currentLeader()
	w.electLeader()
}

func (l *simulatedLeader) proposeWrite() {
	// Writes that a stall leaves pending would block every check of the few rows, stale ones included.
	if l.protocol == nil || l.simulator.now < l.stalledUntil {
		return
	}
	sequence := uint64(len(l.log))
	isPromised := l.simulator.hasCommitOffers && l.protocol.Promise(sequence)
	l.unacknowledged = append(l.unacknowledged, pendingWrite{sequence, l.simulator.history.revealed, isPromised})
	l.propose(logEntry{changes: []change{{row: l.simulator.random.IntN(len(table{})), version: sequence}}})
}

// propose streams the entry at once, commits the oldest proposal after a delay, and applies it after another.
func (l *simulatedLeader) propose(entry logEntry) {
	w := l.simulator
	entry.hash = w.random.Uint64()
	l.log = append(l.log, entry)
	entryCount, voter := len(l.log), &w.voters[w.random.IntN(len(w.voters))]
	w.schedule(w.drawDelay(), func() { voter.replicate(l, entryCount) })
	l.publish()
	w.schedule(w.drawDelay(), l.commitOldest)
}

func (l *simulatedLeader) commitOldest() {
	w := l.simulator
	if l != w.currentLeader() {
		return
	}
	if w.now <= l.stalledUntil {
		w.schedule(l.stalledUntil-w.now+1, l.commitOldest)
		return
	}
	w.history.entries = append(w.history.entries, l.log[l.committedCount])
	l.committedCount++
	w.replicateToMajority(l, l.committedCount)
	for _, write := range l.unacknowledged {
		if write.isPromised && write.sequence == w.history.lastSequence() {
			w.finishOperation("offered write", write.revealedAtStart, write.sequence, write.sequence)
		}
	}
	w.schedule(w.drawDelay(), func() {
		if l.protocol == nil {
			return
		}
		l.applied++
		l.protocol.Commit(w.now, l.applied)
		if w.history.entries[l.applied].roster != nil {
			l.protocol.CommitRoster()
		}
		l.publish()
	})
}

// publish acknowledges the released writes and streams what is new.
func (l *simulatedLeader) publish() {
	previous := l.released
	l.released, _ = l.protocol.Release(l.simulator.now)
	for ; len(l.unacknowledged) > 0 && l.unacknowledged[0].sequence <= l.released; l.unacknowledged = l.unacknowledged[1:] {
		write := l.unacknowledged[0]
		l.simulator.finishOperation("write", write.revealedAtStart, write.sequence, write.sequence)
		l.simulator.acknowledgedWrites++
	}
	for _, gateway := range l.simulator.gateways {
		if l.sent[gateway] < uint64(len(l.log)-1) || l.released > previous {
			l.sendUpdate(gateway)
		}
	}
}

func (l *simulatedLeader) sendUpdate(gateway *simulatedGateway) {
	sent, isSubscribed := l.sent[gateway]
	if !isSubscribed || sent >= uint64(len(l.log)) {
		return
	}
	update := freshness.Update[change]{
		After: sent, Through: uint64(len(l.log) - 1), Changes: listChanges(l.log, sent),
		Released: freshness.Position{Sequence: l.released, Hash: l.log[l.released].hash},
	}
	l.sent[gateway] = update.Through
	gateway.deliver(l, func() { gateway.receiveUpdate(l, update) })
}

func (l *simulatedLeader) subscribe(gateway *simulatedGateway, id freshness.HolderID, received uint64) {
	l.sent[gateway] = received
	l.acknowledge(id, received)
	l.sendUpdate(gateway)
}

func (l *simulatedLeader) acknowledge(id freshness.HolderID, received uint64) {
	l.protocol.Acknowledge(l.simulator.now, id, received)
	l.publish()
}

// handleGrantRequest runs a quorum round, which succeeds only if no later leader exists when the peers
// answer it. The answers may then be delayed past an election. A local store's term, which is the number of
// leaders when the request was created, replaces the round however late it arrives.
func (l *simulatedLeader) handleGrantRequest(gateway *simulatedGateway, request freshness.GrantRequest) {
	w := l.simulator
	arrivalTime := w.now
	sendGrant := func() {
		if l.protocol != nil {
			grant := l.protocol.Grant(w.now, arrivalTime, request)
			receive := func() { gateway.holder.ReceiveGrant(grant, wallOrigin+int64(arrivalTime)) }
			if w.hasLateGrants && grant.LeaseDuration > 0 && w.now < faultPhase-10*time.Second && w.random.IntN(50) == 0 {
				receive = l.deferPastElection(gateway, receive)
			}
			gateway.deliver(l, receive)
		}
	}
	if request.LocalStoreTerm != 0 && request.LocalStoreTerm <= l.term {
		sendGrant()
		return
	}
	w.schedule(w.drawDelay(), func() {
		if w.ConfirmTerm() == l.term {
			w.schedule(w.drawDelay(), sendGrant)
		}
	})
}

// deferPastElection returns a delivery that happens just after the gateway has subscribed to the next leader, and before it has
// that leader's stream. Random faults rarely hit that interval.
func (l *simulatedLeader) deferPastElection(gateway *simulatedGateway, receive func()) func() {
	w := l.simulator
	return func() {
		w.schedule(w.drawDuration(20*time.Millisecond), func() {
			gateway.execute(func() {
				if l == w.currentLeader() {
					w.cutZone(gateway, w.drawFaultDuration())
					gateway.subscribe(w.currentLeader())
				}
				receive()
			})
		})
	}
}
