package freshness_test

import (
	"slices"
	"time"

	"github.com/tessaly/registry/internal/freshness"
)

// simulatedLeader is a store during one term. It plays the store's part around freshness.Leader.
type simulatedLeader struct {
	world  *world
	config freshness.LeaderConfig
	// protocol is nil until the inherited log is applied, and again after the leader has stepped down.
	protocol *freshness.Leader
	// uncommitted holds the proposals that have not reached a quorum.
	uncommitted  []logEntry
	stalledUntil time.Duration
	// applied lags behind the committed log.
	applied uint64
	// unacknowledged lists the writes that wait for their release.
	unacknowledged []pendingWrite
	released       uint64
	// sent is each gateway's position in the stream.
	sent map[*simulatedGateway]uint64
}

type pendingWrite struct{ sequence, revealedAtStart uint64 }

func (w *world) currentLeader() *simulatedLeader { return w.leaders[len(w.leaders)-1] }

// electLeader starts a term. The previous leader keeps running for a while, but reaches no quorum.
func (w *world) electLeader() {
	if len(w.leaders) > 0 {
		deposed := w.currentLeader()
		survivorCount := pickOne(w, 0, len(deposed.uncommitted), w.random.IntN(len(deposed.uncommitted)+1))
		w.history.entries = append(w.history.entries, deposed.uncommitted[:survivorCount]...)
		w.schedule(w.drawFaultDuration(), func() { deposed.protocol = nil })
	}
	elected := &simulatedLeader{
		world:   w,
		applied: w.history.lastSequence(),
		sent:    make(map[*simulatedGateway]uint64),
		config: freshness.LeaderConfig{
			LeaseDuration: pickOne(w, w.leaseDurations...),
			Margin:        250 * time.Millisecond,
			MaxHolders:    pickOne(w, 2, 8, 8),
		},
	}
	w.leaders = append(w.leaders, elected)
	electionTime := w.now
	w.schedule(w.drawDelay(), func() {
		if elected != w.currentLeader() {
			return
		}
		_, roster := w.history.buildState(elected.applied)
		elected.protocol = freshness.NewLeader(elected.config, electionTime, elected.applied, roster)
		w.repeat(30*time.Millisecond, elected.tick)
	})
}

func (l *simulatedLeader) tick() bool {
	if l.protocol == nil {
		return false
	}
	if roster, ok := l.protocol.ProposeRoster(l.world.now); ok {
		l.propose(logEntry{roster: &roster})
		l.interruptRosterChange()
	}
	l.publish()
	return true
}

// interruptRosterChange sometimes stalls replication and then cuts the leader's zone off, so that a term
// ends with a roster change that may or may not survive. Random faults rarely hit that interval.
func (l *simulatedLeader) interruptRosterChange() {
	w := l.world
	if w.now > faultPhase-10*time.Second || w.random.IntN(4) != 0 {
		return
	}
	stall := w.drawFaultDuration()
	l.stalledUntil = w.now + stall
	w.schedule(stall, func() { w.cutZone(pickOne(w, w.gateways...), w.drawFaultDuration()) })
}

// cutZone leaves a gateway with the current leader, while the majority elects another.
func (w *world) cutZone(gateway *simulatedGateway, duration time.Duration) {
	gateway.isolatedUntil, gateway.isolatedWith = w.now+duration, w.currentLeader()
	w.electLeader()
}

func (l *simulatedLeader) proposeWrite() {
	if l.protocol == nil {
		return
	}
	sequence := l.world.history.lastSequence() + uint64(len(l.uncommitted)) + 1
	l.unacknowledged = append(l.unacknowledged, pendingWrite{sequence, l.world.history.revealed})
	l.propose(logEntry{changes: []change{{row: l.world.random.IntN(len(table{})), version: sequence}}})
}

// propose commits the oldest proposal after a delay, and applies it after another.
func (l *simulatedLeader) propose(entry logEntry) {
	w := l.world
	l.uncommitted = append(l.uncommitted, entry)
	w.schedule(w.drawDelay(), l.commitOldest)
}

func (l *simulatedLeader) commitOldest() {
	w := l.world
	if l != w.currentLeader() {
		return
	}
	if w.now <= l.stalledUntil {
		w.schedule(l.stalledUntil-w.now+1, l.commitOldest)
		return
	}
	w.history.entries, l.uncommitted = append(w.history.entries, l.uncommitted[0]), l.uncommitted[1:]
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
	l.released, _ = l.protocol.Release(l.world.now)
	for ; len(l.unacknowledged) > 0 && l.unacknowledged[0].sequence <= l.released; l.unacknowledged = l.unacknowledged[1:] {
		write := l.unacknowledged[0]
		l.world.finishOperation("write", write.revealedAtStart, write.sequence, write.sequence)
		l.world.acknowledgedWrites++
	}
	for _, gateway := range l.world.gateways {
		if sent, isSubscribed := l.sent[gateway]; isSubscribed && (sent < l.applied || l.released > previous) {
			l.sendUpdate(gateway)
		}
	}
}

func (l *simulatedLeader) sendUpdate(gateway *simulatedGateway) {
	update := freshness.Update[change]{After: l.sent[gateway], Through: max(l.applied, l.sent[gateway]), Released: l.released}
	for sequence := update.After + 1; sequence <= update.Through; sequence++ {
		for _, sent := range l.world.history.entries[sequence].changes {
			update.Changes = append(update.Changes, freshness.SequencedChange[change]{Sequence: sequence, Change: sent})
		}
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
	l.protocol.Acknowledge(l.world.now, id, received)
	l.publish()
}

// handleGrantRequest runs a quorum round, which succeeds only if no later leader exists when the peers
// answer it. The answers may then be delayed past an election. A witness's term, which is the number of
// leaders when the request was created, replaces the round however late it arrives.
func (l *simulatedLeader) handleGrantRequest(gateway *simulatedGateway, request freshness.GrantRequest, witnessTerm int) {
	w := l.world
	arrivalTime := w.now
	sendGrant := func() {
		if l.protocol != nil {
			grant := l.protocol.Grant(w.now, arrivalTime, request)
			gateway.deliver(l, func() { gateway.holder.ReceiveGrant(grant, wallOrigin+int64(arrivalTime)) })
		}
	}
	if term := slices.Index(w.leaders, l) + 1; witnessTerm != 0 && witnessTerm <= term {
		sendGrant()
		return
	}
	w.schedule(w.drawDelay(), func() {
		if l == w.currentLeader() {
			w.schedule(w.drawDelay(), sendGrant)
		}
	})
}
