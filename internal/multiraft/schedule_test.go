package multiraft

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	simulationSeed  = flag.Uint64("simulation.seed", 0, "first seed of the disk verification simulation")
	simulationCount = flag.Uint64("simulation.count", 300, "number of seeds of the disk verification simulation")
)

// injectFaults runs the safety phase. Each seed has its own event rates.
func (m *simulation) injectFaults() {
	const stepCount, maxPacketCount = 4000, 200
	rate := func(maximum float64) float64 { return maximum * math.Pow(m.random.Float64(), 2) }
	campaignRate, rebootRate, restoreRate, delayRate, lossRate := 0.02+rate(0.6), rate(0.01), rate(0.03), rate(0.1), rate(0.02)
	killRate := rebootRate
	syncRates := make([]float64, len(m.stores))
	for i := range syncRates {
		syncRates[i] = 0.05 + rate(1)
	}
	occurs := func(rate float64) bool { return m.random.Float64() < rate }
	for range stepCount {
		s := m.stores[m.random.IntN(len(m.stores))]
		switch {
		case occurs(rebootRate):
			m.restart(s)
		case occurs(killRate):
			m.killProcess(s)
		case occurs(rebootRate / 10):
			for _, s := range m.stores {
				m.restart(s)
			}
		case occurs(restoreRate):
			m.restoreBackup(s)
		case occurs(delayRate):
			m.isDelayed[[2]uint64{s.id, m.voters[m.random.IntN(len(m.voters))]}] = occurs(0.3)
		case len(m.packets) > maxPacketCount || len(m.packets) > 0 && occurs(lossRate):
			index := m.random.IntN(len(m.packets))
			m.packets = slices.Delete(m.packets, index, index+1)
		case occurs(0.08):
			m.advanceStore(s, occurs(campaignRate))
		case len(s.unsynced) > 0 && occurs(syncRates[s.id-1]):
			for count := 1 + m.random.IntN(len(s.unsynced)); count > 0; count-- {
				m.syncWrite(s)
			}
		default:
			m.deliverPacket(m.random.IntN(2) * m.random.IntN(4))
		}
	}
}

// settle runs the disks, except that of stalled, and the links that are not delayed until all are idle.
func (m *simulation) settle(stalled *simulatedStore) {
	const maxStepCount = 2000
	for range maxStepCount {
		if index := slices.IndexFunc(m.stores, func(s *simulatedStore) bool { return s != stalled && len(s.unsynced) > 0 }); index >= 0 {
			m.syncWrite(m.stores[index])
		} else if !m.deliverPacket(0) {
			return
		}
	}
}

func (m *simulation) hasUnreachableFloor(s *simulatedStore) bool {
	return !slices.ContainsFunc(m.stores, func(other *simulatedStore) bool { return !other.getLastPosition().IsOlderThan(s.disk.floor) })
}

// requireRecovery runs the liveness phase: without faults, every store must commit a new entry.
func (m *simulation) requireRecovery() {
	const maxAttemptCount = 60
	clear(m.isDelayed)
	expectedIndex := bootstrapPosition.Index + uint64(len(m.committed)) + 1
	for attempt := range maxAttemptCount {
		m.advanceStore(m.stores[attempt%len(m.stores)], !slices.ContainsFunc(m.stores, (*simulatedStore).isLeading))
		m.settle(nil)
		if !slices.ContainsFunc(m.stores, func(s *simulatedStore) bool { return s.node == nil || s.node.BasicStatus().Applied < expectedIndex }) {
			return
		}
	}
	if m.allowsOverlap && slices.ContainsFunc(m.stores, m.hasUnreachableFloor) {
		return
	}
	description := "the group did not recover:"
	for _, s := range m.stores {
		description += fmt.Sprintf("\nstore=%d %+v last=%+v floor=%+v verified=%t has_lost_data=%t",
			s.id, s.disk.hardState, s.getLastPosition(), s.disk.floor, s.node != nil, s.hasLostData)
	}
	panic(description)
}

// findViolation returns the first violation in a schedule, which may be a panic of Raft itself.
func (m *simulation) findViolation(schedule func(*simulation)) (err error) {
	defer func() {
		if violation := recover(); violation != nil {
			err = fmt.Errorf("%v", violation)
		}
	}()
	schedule(m)
	m.requireRecovery()
	return nil
}

func newSeededSimulation(seed uint64, omitted omission) *simulation {
	return newSimulation(seed, []int{3, 3, 5}[seed%3], omitted)
}

func TestSimulatedOlderDisksLoseNoCommittedEntry(t *testing.T) {
	t.Parallel()
	committedCount, blockedCount := 0, 0
	for seed := *simulationSeed; seed < *simulationSeed+*simulationCount; seed++ {
		m := newSeededSimulation(seed, omitNothing)
		err := m.findViolation(func(m *simulation) {
			m.injectFaults()
			committedCount += len(m.committed)
		})
		require.NoError(t, err, "replay with -simulation.seed=%d -simulation.count=1", seed)
		if slices.ContainsFunc(m.stores, (*simulatedStore).isRecovering) {
			blockedCount++
		}
	}
	t.Logf("entries committed during faults: %d; seeds that need an operator: %d", committedCount, blockedCount)
	require.GreaterOrEqual(t, uint64(committedCount), *simulationCount-1, "the faults left too little progress")
}

func TestRandomSchedulesDetectOmittedRules(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 100
	for _, omitted := range []omission{omitInquiry, omitVoteFloor, omitHeartbeatCheck, omitTermRestart} {
		var err error
		for seed := uint64(0); err == nil && seed < maxSeedCount; seed++ {
			err = newSeededSimulation(seed, omitted).findViolation((*simulation).injectFaults)
		}
		require.Error(t, err, omitted)
	}
}

// setDelayed delays or resumes the packets from one store to others.
func (m *simulation) setDelayed(isDelayed bool, fromID uint64, toIDs ...uint64) {
	for _, toID := range toIDs {
		m.isDelayed[[2]uint64{fromID, toID}] = isDelayed
	}
}

// runStore lets a store ask, campaign or propose twice, which is enough for an inquiry to end.
func (m *simulation) runStore(s *simulatedStore) {
	for range inquiryRoundCount {
		m.advanceStore(s, true)
		m.settle(nil)
	}
}

// forgetNextEntry lets store 2 alone acknowledge an entry of leader 1, and return without it.
func (m *simulation) forgetNextEntry(stalled *simulatedStore) {
	m.runStore(m.stores[0])
	older := m.stores[1].disk
	m.setDelayed(true, 1, m.voters[2:]...)
	m.advanceStore(m.stores[0], true)
	m.settle(stalled)
	m.stores[1].disk = older
	m.restart(m.stores[1])
	m.setDelayed(true, 1, 2)
}

// repeatUnsyncedTerm kills store 2 after a campaign in which it syncs nothing, and lets it campaign again. If it leads
// that term twice, stores 1 and 3 end with the same last index and term, after different entries.
func (m *simulation) repeatUnsyncedTerm() {
	first, candidate, third := m.stores[0], m.stores[1], m.stores[2]
	m.runStore(first)
	m.setDelayed(true, 1, 3)
	m.advanceStore(first, true)
	m.settle(candidate)
	m.advanceStore(candidate, true)
	for !candidate.isLeading() && m.deliverPacket(0) {
		for _, s := range []*simulatedStore{first, third} {
			for len(s.unsynced) > 0 {
				m.syncWrite(s)
			}
		}
	}
	m.setDelayed(true, 2, 3)
	m.settle(candidate)
	m.killProcess(candidate)
	m.packets = nil
	clear(m.leaders) // The violation to find is the divergence that follows from the second leadership.
	clear(m.isDelayed)
	m.setDelayed(true, 2, 1)
	m.runStore(candidate)
	m.runStore(third)
}

// Random schedules rarely reach these cases. Each must be safe with all rules, and unsafe without one.
func TestScriptedSchedulesNeedEachRule(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		name       string
		voterCount int
		omitted    omission
		schedule   func(*simulation)
	}{
		{"the only voter with the entry is unreachable", 3, omitInquiry, func(m *simulation) {
			m.forgetNextEntry(nil)
			m.runStore(m.stores[1])
			m.runStore(m.stores[2])
		}},
		{"the leader commits without its own fsync and is killed", 3, omitSecondRound, func(m *simulation) {
			leader, older := m.stores[0], m.stores[1]
			m.forgetNextEntry(leader)
			m.setDelayed(true, 2, 1)
			m.askVoters(older)
			m.settle(leader)
			m.setDelayed(false, 1, 3)
			m.settle(leader)
			m.killProcess(leader)
			clear(m.isDelayed)
			m.runStore(older)
			m.runStore(older)
		}},
		{"a leader that did not reply counts the old acknowledgement", 5, omitLastVoter, func(m *simulation) {
			m.forgetNextEntry(nil)
			m.runStore(m.stores[1])
			m.setDelayed(false, 1, 3)
			m.settle(nil)
			m.runStore(m.stores[3])
		}},
		{"a lost vote is cast again", 3, omitTermFloor, func(m *simulation) {
			voter, older := m.stores[1], m.stores[1].disk
			m.setDelayed(true, 1, 3)
			m.advanceStore(m.stores[0], true)
			for !m.stores[0].isLeading() {
				for _, s := range m.stores {
					for len(s.unsynced) > 0 {
						m.syncWrite(s)
					}
				}
				m.deliverPacket(0)
			}
			m.killProcess(m.stores[0]) // Its first entry was not synced, so no log shows the term.
			voter.disk = older
			m.restart(voter)
			m.runStore(voter)
			m.runStore(m.stores[2])
		}},
		{"a candidate with a stalled disk leads one term twice", 3, omitDurableTerm, (*simulation).repeatUnsyncedTerm},
	} {
		require.NoError(t, newSimulation(0, scenario.voterCount, omitNothing).findViolation(scenario.schedule), scenario.name)
		err := newSimulation(0, scenario.voterCount, scenario.omitted).findViolation(scenario.schedule)
		require.Error(t, err, scenario.name)
		t.Logf("%s, without the rule %q: %v", scenario.name, scenario.omitted, err)
	}
}

// Two histories end with equal disks, and only one has committed an entry that none of them holds. No rule can
// tell them apart, so a group whose floor no log meets must wait for an operator in both.
func TestUnreachableFloorMayHideACommittedEntry(t *testing.T) {
	t.Parallel()
	runHistory := func(isCommitted bool) (disks []string, committedCount int) {
		m := newSimulation(0, 3, omitNothing)
		leader := m.stores[0]
		m.runStore(leader)
		leaderDisk, followerDisk := leader.disk, m.stores[1].disk
		m.setDelayed(true, 1, 3)
		m.setDelayed(!isCommitted, 1, 2)
		m.advanceStore(leader, false)
		m.settle(nil)
		m.stores[1].disk = followerDisk
		for _, s := range m.stores {
			m.restart(s)
		}
		clear(m.isDelayed)
		for _, s := range m.stores[1:] {
			m.runStore(s)
		}
		leader.disk = leaderDisk
		m.restart(leader)
		for _, s := range m.stores {
			m.runStore(s)
			require.False(t, s.isLeading())
		}
		for _, s := range m.stores {
			require.True(t, m.hasUnreachableFloor(s))
			disks = append(disks, fmt.Sprint(s.disk.hardState, s.disk.floor, s.getLastPosition()))
		}
		return disks, len(m.committed)
	}
	disks, committedCount := runHistory(false)
	disksAfterCommit, countAfterCommit := runHistory(true)
	require.Equal(t, disks, disksAfterCommit)
	require.Equal(t, committedCount+1, countAfterCommit)
}
