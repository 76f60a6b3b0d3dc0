package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The sequences of this file need more than three voters. Each starts on a cluster that has recovered from all other faults.

const (
	// sixVotersLayout and nineVotersLayout are named like faults, and select the number of stores.
	sixVotersLayout  = "six-voters"
	nineVotersLayout = "nine-voters"
	setVotersFault   = "set-voters"
	// demotionBound is the time in which six voters must become five.
	demotionBound = 10 * time.Second
)

// voterSequence reports whether the cluster has served whenever it had to.
type voterSequence struct {
	name string
	run  func(*run) bool
}

var compoundSequences = []voterSequence{
	{"two-machines", (*run).failTwoMachines},
	{"zone-and-machine", (*run).failZoneAndMachines},
	{"stalled-voters", (*run).stallVoters},
	{"slow-zone", (*run).delayZone},
	{"alternating-zones", (*run).failZonesInTurn},
	{"five-voters", (*run).failFiveVoters},
	{"dead-machine", (*run).cutPowerWithDeadMachine},
	{"zone-and-disk", (*run).cutZonePowerBesideLostDisk},
	{"restored-zone", (*run).restoreZone},
	{"two-older-disks", (*run).restoreTwoDisks},
}

// isVoterFault reports whether name requires more than three voters.
func isVoterFault(name string) bool {
	return slices.Contains([]string{sixVotersLayout, nineVotersLayout, setVotersFault}, name) ||
		slices.ContainsFunc(slices.Concat(compoundSequences, splitSequences), func(sequence voterSequence) bool { return sequence.name == name })
}

// chooseVoters sets maxVotersPerZone and the sequences.
func (r *run) chooseVoters() {
	isNamed := func(sequence voterSequence) bool { return slices.Contains(r.options.Faults, sequence.name) }
	switch {
	case slices.Contains(r.options.Faults, nineVotersLayout):
		r.maxVotersPerZone = 3
	case slices.ContainsFunc(r.options.Faults, isVoterFault):
		r.maxVotersPerZone = 2
	case len(r.options.Faults) == 0 && hasChance(30):
		r.maxVotersPerZone = pick([]int{2, 2, 2, 3})
	default:
		r.maxVotersPerZone = 1
		return
	}
	r.options.Faults = filter(r.options.Faults, func(name string) bool { return name != sixVotersLayout && name != nineVotersLayout })
	if len(r.options.Faults) > 0 {
		r.sequences, r.hasSlowElections = filter(slices.Concat(compoundSequences, splitSequences), isNamed), slices.ContainsFunc(splitSequences, isNamed)
	} else if r.hasSlowElections = hasChance(25); r.hasSlowElections {
		r.sequences = shuffle(splitSequences)[:1]
	} else {
		r.sequences = shuffle(compoundSequences)[:rand.IntN(3)]
	}
}

// changeVotersPerZone lets the other faults race with the change.
func (r *run) changeVotersPerZone(*server) func() {
	if r.maxVotersPerZone > 1 {
		r.startCommand("cluster", "set-voters-per-zone", fmt.Sprint(1+rand.IntN(r.maxVotersPerZone)), "--detach")
	}
	return doNothing
}

func (r *run) runSequences() bool {
	for _, sequence := range r.sequences {
		if !r.restoreAllVoters() {
			return false
		}
		r.logger.Info("starting a sequence", "fault", sequence.name)
		event := &history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: &history.Fault{Name: sequence.name}}
		hasServed := sequence.run(r)
		r.recorder.Add(event)
		if r.startServers(r.servers...); !hasServed || !r.waitForRecovery() {
			return false
		}
	}
	return true
}

// restoreAllVoters ends the drains of earlier faults, and reports whether every group then gets maxVotersPerZone.
func (r *run) restoreAllVoters() bool {
	r.commands.Wait()
	return r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		return pollUntilSuccess(ctx, func() error {
			for _, store := range filter(r.servers, (*server).isStore) {
				if err := r.runCommand(ctx, "cluster", "drain-node", store.Name, "--cancel"); err != nil {
					return err
				}
			}
			return r.runCommand(ctx, "cluster", "set-voters-per-zone", fmt.Sprint(r.maxVotersPerZone))
		})
	}) && r.waitForRecovery()
}

// listVoters returns the first shard's voters in a random order.
func (r *run) listVoters() []*server {
	names := findNewestReplica(r.listReplicas()[1]).GetVoters()
	return shuffle(filter(r.servers, func(store *server) bool { return slices.Contains(names, store.Name) }))
}

// makeVoterCountOdd turns one of six voters off, and reports whether it is demoted.
func (r *run) makeVoterCountOdd() bool {
	voters := r.listVoters()
	if len(voters)%2 == 1 {
		return true
	}
	// The zone's spare store would replace it.
	r.takeDown(append(filter(r.selectStores(voters[0].Zone), func(store *server) bool { return !slices.Contains(voters, store) }), voters[0]), (*server).Kill)
	time.Sleep(demotionBound / 2)
	return r.recordWait(history.AwaitAvailability, demotionBound/2, func(ctx context.Context) error {
		return pollUntilSuccess(ctx, func() error {
			if voters := r.listVoters(); len(voters) != 5 {
				return fmt.Errorf("voters=%v, expected five", voters)
			}
			return nil
		})
	})
}

// requireService reports whether, within serviceBound, the running gateways serve and the running voters are verified.
func (r *run) requireService() bool {
	return r.recordWait(history.AwaitAvailability, serviceBound, func(ctx context.Context) error {
		if err := r.workload.WaitUntilAnswering(ctx, listNames(r.selectOthers(filter(r.servers, (*server).IsRunning)))); err != nil {
			return err
		}
		return pollUntilSuccess(ctx, func() error {
			for _, replicas := range r.listReplicas() {
				for _, store := range filter(r.servers, (*server).IsRunning) {
					isVerified := func(replica replicaStatus) bool { return replica.store == store && replica.Verified }
					if slices.Contains(findNewestReplica(replicas).GetVoters(), store.Name) && !slices.ContainsFunc(replicas, isVerified) {
						return fmt.Errorf("node=%s is not verified: %v", store, replicas)
					}
				}
			}
			return nil
		})
	})
}

func (r *run) failTwoMachines() bool {
	r.reboot(r.listVoters()[:2])
	return r.requireService()
}

// failFiveVoters leaves time to demote one of six voters. The others then lose two machines, a zone, or the power of every machine, and these boot again.
func (r *run) failFiveVoters() bool {
	if r.maxVotersPerZone == 2 {
		r.takeDown(r.listVoters()[:1], (*server).Kill)
		time.Sleep(demotionBound)
	}
	for range 2 {
		running := filter(r.servers, (*server).IsRunning)
		zone := filter(r.selectZone(pick(zones)), (*server).IsRunning)
		failed := pick([][]*server{r.listVoters()[:2], zone, running})
		restart := r.reboot(failed)
		if len(failed) < len(running) && !r.requireService() {
			return false
		}
		if restart(); !r.requireService() {
			return false
		}
	}
	return true
}

// failZoneAndMachines crashes and boots two further machines in turn. Only nine voters may lose the first with the zone.
func (r *run) failZoneAndMachines() bool {
	if r.reboot(r.selectZone(pick(zones))); r.maxVotersPerZone == 2 {
		time.Sleep(demotionBound)
	}
	for _, crashed := range filter(r.listVoters(), (*server).IsRunning)[:2] {
		if crashed.CutPower(); !r.requireService() {
			return false
		}
		if r.startServers(crashed); !r.requireService() {
			return false
		}
	}
	return true
}

// stallDisks lets no fsync of the stores finish. The result turns them off, with working disks.
func (r *run) stallDisks(stores []*server) (end func()) {
	r.logger.Info("stalling disks", "nodes", stores)
	for _, stalled := range stores {
		stalled.Disk.SyncLatency = time.Hour
	}
	return func() {
		for _, stalled := range stores {
			stalled.CutPower()
			stalled.Disk.SyncLatency = sandbox.DefaultSyncLatency
		}
	}
}

// stallVoters stalls the disks of a zone and later kills a further machine, or stalls that machine's disk and later kills the zone.
func (r *run) stallVoters() bool {
	machine := r.listVoters()[:1]
	stalled, killed := r.selectZone(pick(listOtherZones(machine[0].Zone))), machine
	if hasChance(50) {
		stalled, killed = killed, stalled
	}
	defer r.stallDisks(stalled)()
	return r.killAfterDemotion(stalled, killed)
}

// delayZone makes the links of a zone's machines slower than an election, and later kills a further machine.
func (r *run) delayZone() bool {
	killed := r.listVoters()[:1]
	delayed := r.selectZone(pick(listOtherZones(killed[0].Zone)))
	defer addLatency(listLinksBetween(delayed, r.selectOthers(delayed)), drawDuration(150*time.Millisecond, 600*time.Millisecond))()
	return r.killAfterDemotion(delayed, killed)
}

// killAfterDemotion reports whether the other gateways serve. The impaired servers still answer heartbeats.
func (r *run) killAfterDemotion(impaired, killed []*server) bool {
	time.Sleep(demotionBound)
	r.takeDown(killed, (*server).Kill)
	return r.recordWait(history.AwaitAvailability, serviceBound, func(ctx context.Context) error {
		return r.workload.WaitUntilAnswering(ctx, listNames(slices.Concat(impaired, killed)))
	})
}

// failZonesInTurn fails a second zone just before the first one returns, which has lost a voter meanwhile.
func (r *run) failZonesInTurn() bool {
	order := shuffle(zones)
	restart := r.takeDown(r.selectZone(order[0]), (*server).Kill)
	time.Sleep(drawDuration(3*time.Second, 7*time.Second))
	r.reboot(r.selectZone(order[1]))
	restart()
	return r.requireService()
}

func (r *run) cutPowerWithDeadMachine() bool {
	dead := r.listVoters()[:1]
	r.reboot(r.servers)
	r.startServers(r.selectOthers(dead)...)
	return r.requireService()
}

func (r *run) cutZonePowerBesideLostDisk() bool {
	erased := r.listVoters()[0]
	r.reboot(r.selectZone(pick(listOtherZones(erased.Zone))))
	time.Sleep(drawDuration(0, 6*time.Second))
	erased.CutPower()
	erased.Disk.Erase()
	for _, started := range shuffle(r.selectOthers(filter(r.servers, (*server).IsRunning))) {
		pauseBriefly()
		r.startServers(started)
	}
	return r.requireService()
}

func (r *run) restoreZone() bool {
	if hasChance(70) && !r.makeVoterCountOdd() {
		return false
	}
	wholeZones := filter(zones, func(zone string) bool {
		return len(filter(r.selectZone(zone), (*server).IsRunning)) == len(r.selectZone(zone))
	})
	r.hideWritesOfSmallestMajority(r.selectStores(pick(wholeZones)))
	return true
}

// restoreTwoDisks takes them from any zones, which only six voters allow.
func (r *run) restoreTwoDisks() bool {
	if voters := r.listVoters(); len(voters) == 6 {
		r.hideWritesOfSmallestMajority(voters[:2])
	}
	return true
}

// hideWritesOfSmallestMajority lets the older stores commit with as few others as possible. Those others then fail, and the
// older stores return on disks from before the writes, together with the voters that have missed them.
func (r *run) hideWritesOfSmallestMajority(older []*server) {
	voters := r.listVoters()
	others, laggingCount := filter(voters, func(voter *server) bool { return !slices.Contains(older, voter) }), (len(voters)-1)/2
	rollBack, rejoin := takeSnapshots(older), r.takeDown(others[:laggingCount], (*server).Kill)
	time.Sleep(drawDuration(time.Second, 3*time.Second))
	r.takeDown(others[laggingCount:], (*server).Kill)
	r.logger.Info("rolling disks back", "nodes", older)
	rollBack()
	r.startServers(older...)
	rejoin()
	time.Sleep(2 * outageTime)
}
