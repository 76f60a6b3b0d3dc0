package freshness_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The simulation drives the real Leader and Holder through a seeded schedule of delays, losses, elections,
// restarts and clock faults. Raft is abstract: one committed log, voters with a prefix of some leader's log, and
// leaders that learn late that they are deposed. Every reply is checked for linearizability. A fault-free phase then checks recovery.
//
// TESSALY_SEED replays one seed. TESSALY_SEED_COUNT changes how many are run.
const (
	faultPhase = 30 * time.Second
	// recoveryPhase exceeds the longest fault and lease.
	recoveryPhase = 25 * time.Second
	gatewayCount  = 3
	tokenCount    = 3
	accountCount  = 2
)

func TestSimulationSafety(t *testing.T) {
	runSeeds(t, 300, func(w *simulator) { w.runUntil(faultPhase) })
}

func TestSimulationRecovery(t *testing.T) {
	runSeeds(t, 100, func(w *simulator) {
		w.runUntil(faultPhase + recoveryPhase)
		w.checkRecovery()
	})
}

func runSeeds(t *testing.T, defaultSeedCount uint64, run func(*simulator)) {
	t.Parallel()
	firstSeed, seedCount := uint64(1), readEnvironmentNumber(t, "TESSALY_SEED_COUNT", defaultSeedCount)
	if os.Getenv("TESSALY_SEED") != "" {
		firstSeed, seedCount = readEnvironmentNumber(t, "TESSALY_SEED", 0), 1
	}
	var total counters
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		simulated := newSimulator(seed)
		run(simulated)
		require.NoError(t, simulated.violation, "replay with TESSALY_SEED=%d", seed)
		total.leaseAnswers += simulated.leaseAnswers
		total.barrierAnswers += simulated.barrierAnswers
		total.acknowledgedWrites += simulated.acknowledgedWrites
		total.refusals += simulated.refusals
	}
	t.Logf("%+v", total)
	require.Positive(t, total.barrierAnswers)
	require.Positive(t, total.acknowledgedWrites)
}

func readEnvironmentNumber(t *testing.T, name string, fallback uint64) uint64 {
	if os.Getenv(name) == "" {
		return fallback
	}
	number, err := strconv.ParseUint(os.Getenv(name), 10, 64)
	require.NoError(t, err, name)
	return number
}

type counters struct {
	leaseAnswers, barrierAnswers, acknowledgedWrites, refusals int
}

type event struct {
	time   time.Duration
	order  uint64
	action func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].order < q[j].order
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type simulator struct {
	counters
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount uint64
	violation  error

	// The seed selects these, so that different runs stress different rules.
	lossRate, delayRate, reconnectRate float64
	hasLateGrants, hasCommitOffers     bool
	// callersHaveClocks is false if send times prove nothing. A gateway's clocks then never both stop.
	callersHaveClocks bool
	leaseDurations    []time.Duration

	history      history
	voters       [3]simulatedVoter
	laggingVoter int
	leaders      []*simulatedLeader
	gateways     []*simulatedGateway
	// confirmationTime is the latest over all voters.
	confirmationTime time.Duration
}

func newSimulator(seed uint64) *simulator {
	w := &simulator{random: rand.New(rand.NewPCG(seed, 0)), history: newHistory()}
	w.hasLateGrants, w.hasCommitOffers = seed%8 == 0, seed%8 == 4
	w.lossRate, w.delayRate = pickOne(w, 0, 0.01, 0.1), pickOne(w, 0, 0.01, 0.1)
	w.reconnectRate = pickOne(w, 0, 0, 0.02)
	w.callersHaveClocks = pickOne(w, true, false)
	w.leaseDurations = pickOne(w,
		[]time.Duration{140 * time.Millisecond},
		[]time.Duration{750 * time.Millisecond},
		[]time.Duration{3 * time.Second},
		[]time.Duration{0},
		[]time.Duration{0, 200 * time.Millisecond, 4 * time.Second},
		[]time.Duration{200 * time.Millisecond, 4 * time.Second})
	w.start()
	return w
}

func pickOne[Value any](w *simulator, values ...Value) Value {
	return values[w.random.IntN(len(values))]
}

func (w *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawFaultDuration is spread over several orders of magnitude.
func (w *simulator) drawFaultDuration() time.Duration {
	return w.drawDuration(pickOne(w, 50*time.Millisecond, time.Second, 3*time.Second, 6*time.Second))
}

func (w *simulator) hasFaults() bool { return w.now < faultPhase }

func (w *simulator) drawDelay() time.Duration {
	if w.hasFaults() && w.random.Float64() < w.delayRate {
		return w.drawFaultDuration()
	}
	return w.drawDuration(4 * time.Millisecond)
}

func (w *simulator) schedule(delay time.Duration, action func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, action})
}

// repeat runs action at random intervals with the given mean, until it returns false.
func (w *simulator) repeat(meanInterval time.Duration, action func() bool) {
	w.schedule(w.drawDuration(2*meanInterval), func() {
		if action() {
			w.repeat(meanInterval, action)
		}
	})
}

// transmit delivers a message to or from a gateway. Unlike TCP, it may lose and reorder messages.
func (w *simulator) transmit(gateway *simulatedGateway, leader *simulatedLeader, deliver func()) {
	isCut := w.now < gateway.isolatedUntil && leader != gateway.isolatedWith
	if !isCut && (!w.hasFaults() || w.random.Float64() >= w.lossRate) {
		w.schedule(w.drawDelay(), deliver)
	}
}

func (w *simulator) start() {
	for number := range gatewayCount {
		w.gateways = append(w.gateways, newSimulatedGateway(w, number))
	}
	w.electLeader()
	repeatDuringFaults := func(meanInterval time.Duration, action func()) {
		w.repeat(meanInterval, func() bool {
			if w.hasFaults() {
				action()
			}
			return w.hasFaults()
		})
	}
	repeatDuringFaults(pickOne(w, 700*time.Millisecond, 3*time.Second, 10*time.Second), w.electLeader)
	repeatDuringFaults(time.Second, func() { w.laggingVoter = w.random.IntN(len(w.voters)) })
	repeatDuringFaults(3*time.Second, func() { w.voters[w.random.IntN(len(w.voters))].unverifiedUntil = w.now + w.drawDuration(time.Second) })
	repeatDuringFaults(pickOne(w, 100*time.Millisecond, time.Hour, time.Hour), func() { w.leaders[max(len(w.leaders)-2, 0)].proposeWrite() })
	repeatDuringFaults(pickOne(w, 500*time.Millisecond, 3*time.Second), func() { pickOne(w, w.gateways...).injectFault() })
	repeatDuringFaults(pickOne(w, 10*time.Millisecond, 100*time.Millisecond), func() { w.currentLeader().proposeWrite() })
	repeatDuringFaults(5*time.Millisecond, func() { pickOne(w, w.gateways...).startCheck() })
	repeatDuringFaults(50*time.Millisecond, func() { pickOne(w, w.gateways...).startRecordRead() })
}

func (w *simulator) runUntil(end time.Duration) {
	for w.violation == nil && w.events[0].time < end {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.action()
	}
}

// checkRecovery requires a write and a check at each gateway to succeed, under a lease where one is due.
func (w *simulator) checkRecovery() {
	before := w.counters
	for _, gateway := range w.gateways {
		gateway.startCheck()
	}
	w.schedule(100*time.Millisecond, w.currentLeader().proposeWrite)
	w.runUntil(w.now + time.Second)
	expectedLeases := 0
	if config := w.currentLeader().config; config.LeaseDuration > 0 {
		expectedLeases = min(config.MaxHolders, gatewayCount)
	}
	leases, barriers := w.leaseAnswers-before.leaseAnswers, w.barrierAnswers-before.barrierAnswers
	if writes := w.acknowledgedWrites - before.acknowledgedWrites; w.violation == nil &&
		(writes != 1 || leases != expectedLeases || leases+barriers != gatewayCount) {
		w.violation = fmt.Errorf("no recovery: writes=%d lease_answers=%d (expected %d) barrier_answers=%d", writes, leases, expectedLeases, barriers)
	}
}

// finishOperation checks a reply that describes the sequences [first, last], and that was requested when
// replies had revealed the sequence revealedAtStart.
func (w *simulator) finishOperation(name string, revealedAtStart, first, last uint64) {
	if last < max(first, revealedAtStart) && w.violation == nil {
		w.violation = fmt.Errorf("not linearizable: %s at time=%v describes sequences %d to %d, but sequence=%d was revealed before it started",
			name, w.now, first, last, revealedAtStart)
	}
	w.history.revealed = max(w.history.revealed, first)
}
