package freshness_test

import (
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
)

const wallOrigin = int64(1000 * time.Hour)

// simulatedGateway plays the gateway's part around freshness.Holder.
type simulatedGateway struct {
	simulator   *simulator
	number      int
	incarnation int
	table       *table
	holder      *freshness.Holder[change]
	leader      *simulatedLeader

	// The links outlive a holder, as they do when a gateway reloads a shard.
	linkSet                           freshness.LinkSet
	links                             [3]*simulatedLink
	isProbeOutdated, isRoundScheduled bool
	// No probe is replaced before probeTime.
	probeTime time.Duration

	// The clocks run at clockRate, and lag by the time that faults have removed.
	clockRate             float64
	monotonicLag, wallLag time.Duration
	pausedUntil           time.Duration
	isolatedUntil         time.Duration
	isolatedWith          *simulatedLeader
}

func newSimulatedGateway(w *simulator, number int) *simulatedGateway {
	// A clock that is 4% slow uses most of the margin of the longest lease.
	gateway := &simulatedGateway{simulator: w, number: number, clockRate: pickOne(w, 1, 1, 0.96)}
	gateway.start()
	gateway.reopenLinks()
	w.repeat(20*time.Millisecond, func() bool {
		if w.now >= gateway.pausedUntil {
			gateway.tick()
		}
		return true
	})
	return gateway
}

// start loads a snapshot from a replica that may lag, or that may have applied unreleased entries.
func (g *simulatedGateway) start() {
	last := g.simulator.history.lastSequence()
	sequence := last - min(last, pickOne[uint64](g.simulator, 0, 0, 1, 30))
	g.table, _ = g.simulator.history.buildState(sequence)
	g.incarnation++
	g.holder = freshness.NewHolder[change](freshness.HolderID(g.number+1)<<32|freshness.HolderID(g.incarnation), g.table,
		freshness.Position{Sequence: sequence, Hash: g.simulator.history.entries[sequence].hash}, pickOne[freshness.LocalStore](g.simulator, nil, localStore{g.simulator, g.number}))
	g.leader = nil
	g.delayProbe()
}

func (g *simulatedGateway) readClocks() freshness.Instant {
	elapsed := time.Duration(float64(g.simulator.now) * g.clockRate)
	if g.simulator.callersHaveClocks {
		return freshness.Instant{Monotonic: elapsed - g.monotonicLag, Wall: wallOrigin + int64(g.simulator.now-g.wallLag)}
	}
	return freshness.Instant{Monotonic: elapsed - g.monotonicLag, Wall: wallOrigin + int64(elapsed-g.wallLag)}
}

// execute runs action now, or in random order with the other delayed actions when a pause ends.
func (g *simulatedGateway) execute(action func()) {
	if remaining := g.pausedUntil - g.simulator.now; remaining > 0 {
		g.simulator.schedule(remaining+g.simulator.drawDuration(time.Millisecond), func() { g.execute(action) })
		return
	}
	action()
}

func (g *simulatedGateway) deliver(from *simulatedLeader, action func()) {
	g.simulator.transmit(g, from, func() { g.execute(action) })
}

func (g *simulatedGateway) send(action func(*simulatedLeader)) {
	if leader := g.leader; leader != nil {
		g.simulator.transmit(g, leader, func() {
			if leader.protocol != nil {
				action(leader)
			}
		})
	}
}

func (g *simulatedGateway) injectFault() {
	w := g.simulator
	if w.now < g.pausedUntil {
		return
	}
	duration := w.drawFaultDuration()
	switch w.random.IntN(6) {
	case 0:
		g.isolatedUntil, g.isolatedWith = w.now+duration, nil
	case 1:
		w.cutZone(g, duration)
	case 2:
		// A second restart reuses the numbers of requests whose replies are still under way.
		g.start()
		w.schedule(pickOne(w, 0, w.drawDuration(300*time.Millisecond)), func() { g.execute(g.start) })
	case 3:
		// A graceful stop. Checks keep arriving at the closed holder until the restart.
		closed := g.holder
		closed.Close()
		g.send(func(leader *simulatedLeader) { leader.protocol.ReturnLease(w.now, closed.ID()) })
		g.isolatedUntil, g.isolatedWith = w.now+duration, nil
		w.schedule(duration, g.start)
	default:
		g.pause(duration)
	}
}

// pause stops the process, and with it neither clock, one, or both. The wall clock is corrected later.
func (g *simulatedGateway) pause(duration time.Duration) {
	w := g.simulator
	g.pausedUntil = w.now + duration
	stopsMonotonic, stopsWall := pickOne(w, true, false), pickOne(w, true, false)
	if stopsMonotonic && (w.callersHaveClocks || !stopsWall && g.wallLag == 0) {
		g.monotonicLag += time.Duration(float64(duration) * g.clockRate)
	}
	if stopsWall {
		g.wallLag += duration
		w.schedule(duration+w.drawFaultDuration(), func() { g.wallLag -= duration })
	}
}

func (g *simulatedGateway) tick() {
	w := g.simulator
	switch current := w.currentLeader(); {
	case g.leader != current && current.protocol != nil && w.now >= g.isolatedUntil && w.random.IntN(2) == 0:
		g.subscribe(current)
	case w.hasFaults() && w.random.Float64() < w.reconnectRate:
		// A stream reconnects, possibly to a deposed leader.
		g.subscribe(w.leaders[max(len(w.leaders)-1-w.random.IntN(2), 0)])
	case w.random.IntN(4) == 0:
		g.requestRetransmission()
	}
	g.reopenLinks()
	if g.holder.Tick(g.readClocks()); g.holder.NeedsRound(g.readClocks()) {
		g.requestRound()
	}
	g.sendRequests()
}

func (g *simulatedGateway) subscribe(leader *simulatedLeader) {
	w, previous := g.simulator, g.leader
	if !g.holder.Subscribe(leader.term) {
		return
	}
	// At times only the previous leader's late replies reach the gateway afterwards.
	if previous != nil && previous != leader && w.now < faultPhase-10*time.Second && w.random.IntN(4) == 0 {
		g.isolatedUntil, g.isolatedWith = w.now+w.drawFaultDuration(), previous
	}
	// The previous leader may also announce itself again, once the gateway has received a part of the new log.
	if previous != nil && previous.term < leader.term && w.now < faultPhase-10*time.Second && w.random.IntN(4) == 0 {
		w.schedule(w.drawDuration(200*time.Millisecond), func() { g.execute(func() { g.subscribe(previous) }) })
	}
	g.leader = leader
	g.delayProbe()
	g.requestRetransmission()
	g.sendRequests()
}

// requestRetransmission stands for both a subscription and TCP's recovery from a loss.
func (g *simulatedGateway) requestRetransmission() {
	id, received := g.holder.ID(), g.holder.Received()
	g.send(func(leader *simulatedLeader) { leader.subscribe(g, id, received) })
}

func (g *simulatedGateway) sendRequests() {
	w, now := g.simulator, g.readClocks()
	if g.holder.NeedsRequest() {
		request := g.holder.CreateRequest(now, true)
		g.send(func(leader *simulatedLeader) { leader.handleGrantRequest(g, request) })
		// The first grant after a long time without one races with an election. Random faults rarely hit that interval.
		if g.leader == w.currentLeader() && w.now-w.confirmationTime > 300*time.Millisecond && w.now < faultPhase-10*time.Second && w.random.IntN(4) == 0 {
			w.schedule(w.drawDuration(time.Millisecond), func() { w.cutZone(g, w.drawFaultDuration()) })
		}
	}
	if g.holder.NeedsProbe() && g.holder.AwaitsRound() {
		g.requestRound()
	}
}

func (g *simulatedGateway) receiveUpdate(from *simulatedLeader, update freshness.Update[change]) {
	if from != g.leader {
		return
	}
	previous := g.holder.Received()
	if !g.holder.Receive(update) {
		g.requestRetransmission()
	} else if id, received := g.holder.ID(), g.holder.Received(); received > previous {
		g.send(func(leader *simulatedLeader) { leader.acknowledge(id, received) })
	}
}

// localStore is the store in a gateway's process. It leads every gatewayCount-th term.
type localStore struct {
	*simulator
	gatewayNumber int
}

func (w localStore) ReadReleasedFloor(term uint64) uint64 {
	if int(term)%gatewayCount != w.gatewayNumber {
		return 0
	}
	return w.readReleasedFloor(term)
}

// query adapts functions to freshness.Query.
type query struct {
	simulator *simulator
	read      func() freshness.Dependencies
	answer    func(floor uint64)
}

func (q query) Read() freshness.Dependencies { return q.read() }
func (query) IsAffectedBy(change) bool       { return true }
func (q query) Answer(floor uint64)          { q.answer(floor) }
func (q query) Refuse()                      { q.simulator.refusals++ }

func readNothing() freshness.Dependencies { return freshness.Dependencies{} }

func (g *simulatedGateway) startCheck() {
	w := g.simulator
	revealedAtStart, token, sendTime := w.history.revealed, w.random.IntN(tokenCount), int64(1)
	if w.callersHaveClocks {
		sendTime = wallOrigin + int64(w.now-w.drawDuration(clock.MaxSkew))
	}
	if w.hasFaults() && w.random.IntN(8) == 0 {
		sendTime = 0
	}
	g.execute(func() {
		if sendTime == 1 {
			// The earliest send time that counts.
			sendTime = g.readClocks().Wall - int64(499*time.Millisecond)
		}
		var rows []change
		state := g.table
		read := func() (dependencies freshness.Dependencies) {
			rows = state.readToken(token)
			for index, row := range rows {
				dependencies[index] = state.KeyOf(row)
			}
			return dependencies
		}
		finish := func(name string, count *int) {
			*count++
			first, last := w.history.findInterval(rows)
			w.finishOperation(name, revealedAtStart, first, last)
		}
		check := query{w, read, func(uint64) { finish("check that waited", &w.barrierAnswers) }}
		if g.holder.TryAnswer(g.readClocks(), sendTime, check) {
			finish("check under a lease", &w.leaseAnswers)
			return
		}
		// The barrier may resume the check before or after its round.
		arrival := g.readClocks()
		g.requestRound()
		w.schedule(pickOne(w, 0, w.drawDelay()), func() {
			g.execute(func() {
				state = g.table
				if w.random.IntN(2) == 0 && g.holder.TryAnswer(arrival, sendTime, check) {
					finish("check after its round", &w.barrierAnswers)
					return
				}
				if g.holder.Submit(arrival, sendTime, check); w.random.IntN(8) == 0 {
					g.holder.RequestGrant(arrival)
				}
				g.sendRequests()
			})
		})
	})
}

// startRecordRead obtains a barrier, reads a replica that has applied at least that much, and waits for
// the release of what it read.
func (g *simulatedGateway) startRecordRead() {
	w := g.simulator
	revealedAtStart := w.history.revealed
	readReplica := func(floor uint64) {
		w.schedule(w.drawDelay(), func() {
			sequence := pickOne(w, floor, w.history.lastSequence())
			g.execute(func() {
				g.holder.AwaitRelease(g.readClocks(), sequence, query{w, readNothing, func(uint64) {
					state, _ := w.history.buildState(sequence)
					row := w.random.IntN(len(state))
					first, last := w.history.findInterval([]change{{row, state[row]}})
					w.finishOperation("record read", revealedAtStart, first, last)
				}})
			})
		})
	}
	g.execute(func() {
		g.holder.SubmitBarrier(g.readClocks(), query{w, readNothing, readReplica})
		g.sendRequests()
	})
}
