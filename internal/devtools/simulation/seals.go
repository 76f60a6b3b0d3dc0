package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The faults of this file start a store on evidence from one other voter: a seal, or its first incarnation.

const (
	// rebootsInOutageFault and missedBootstrapFault require service, so each runs without other faults.
	rebootsInOutageFault = "reboots-in-outage"
	missedBootstrapFault = "missed-bootstrap"
	// reconnectionBound is the time after a recovery in which every store must reach the others again. It exceeds the longest stall.
	reconnectionBound = 3 * time.Second
	// withdrawalBound is the time after a voter's verification in which every witness limit must be withdrawn, on links without a fault.
	withdrawalBound = 100 * time.Millisecond
)

// shutDown stops the process in order, and then turns the machine off.
func (s *server) shutDown() {
	s.stopWithin(recoveryBound)
	s.CutPower()
}

func (r *run) rebootInOrder(target *server) func() {
	// See reboot.
	if r.hasErasedDisk {
		return doNothing
	}
	return r.takeDown([]*server{target}, (*server).shutDown)
}

// startOutage makes the stores of one zone unreachable.
func (r *run) startOutage(stores []*server) (end func()) {
	if hasChance(30) {
		return r.isolateServers(stores)
	}
	return r.takeDown(stores, (*server).Kill)
}

// requireServiceWithout reports whether the gateways of the other zones serve within serviceBound.
func (r *run) requireServiceWithout(zone string) bool {
	return r.recordWait(history.AwaitAvailability, serviceBound, func(ctx context.Context) error {
		return r.workload.WaitUntilAnswering(ctx, listNames(r.selectZone(zone)))
	})
}

// restartTwoZones stops every store in turn, and reports whether any two zones serve after their restart.
func (r *run) restartTwoZones() bool {
	defer r.takeDown(shuffle(filter(r.servers, (*server).isStore)), func(store *server) { store.stopWithin(recoveryBound) })()
	absent := pick(zones)
	r.startServers(r.selectOthers(r.selectStores(absent))...)
	return r.requireServiceWithout(absent)
}

// rebootDuringOutage reports whether two zones serve after each orderly reboot of one of their stores. The cluster must have no
// spare store, because a move would void a seal.
func (r *run) rebootDuringOutage() bool {
	if !r.waitForRecovery() || hasChance(30) && (!r.restartTwoZones() || !r.waitForRecovery()) {
		return false
	}
	// If the zone fails before a withdrawal can reach it, no seal is safe.
	if hasServed, isUnsealed := r.rebootWithoutZone(pick(zones), true); !hasServed && !isUnsealed {
		return false
	}
	return r.waitForRecovery() && r.rebootAfterVoterReturns()
}

// rebootAfterVoterReturns is rebootDuringOutage with an outage that begins withdrawalBound after a lost voter has returned. It
// allows no missing seal.
func (r *run) rebootAfterVoterReturns() bool {
	time.Sleep(reconnectionBound)
	restart := r.takeDown(r.selectStores(pick(zones)), pick([]func(*server){(*server).Kill, (*server).stop, (*server).CutPower}))
	time.Sleep(outageTime)
	restart()
	if !r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error { return r.waitUntilVoting(ctx, zones, nil) }) {
		return false
	}
	time.Sleep(withdrawalBound)
	hasServed, _ := r.rebootWithoutZone(pick(zones), false)
	return hasServed
}

// rebootWithoutZone ends early with isUnsealed if mayHoldLimit is set, and a store logs that a witness limit has prevented its seal.
func (r *run) rebootWithoutZone(absent string, mayHoldLimit bool) (hasServed, isUnsealed bool) {
	if stores := r.selectStores(absent); hasChance(25) {
		defer r.startServers(stores...)
		defer r.stallDisks(stores)()
		time.Sleep(outageTime)
	} else if hasChance(25) {
		defer addLatency(listLinksBetween(stores, r.selectOthers(stores)), drawDuration(150*time.Millisecond, time.Second))()
		time.Sleep(2 * outageTime)
	} else {
		defer r.startOutage(stores)()
	}
	for range 1 + rand.IntN(3) {
		rebooted := r.selectStores(pick(listOtherZones(absent)))[0]
		rebooted.hasLoggedNoSeal = false
		restart := r.rebootInOrder(rebooted)
		pauseBriefly()
		if restart(); mayHoldLimit && rebooted.hasLoggedNoSeal {
			return false, true
		}
		isVerified := r.recordWait(history.AwaitAvailability, serviceBound, func(ctx context.Context) error { return r.waitUntilVoting(ctx, listOtherZones(absent), nil) })
		if !isVerified || !r.requireServiceWithout(absent) {
			return false, false
		}
	}
	return true, false
}

// sealLogHandler sets hasLoggedNoSeal.
type sealLogHandler struct {
	slog.Handler
	server *server
}

func (h sealLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "leaving no seal, because a failed voter may hold a witness limit" {
		h.server.hasLoggedNoSeal = true
	}
	return h.Handler.Handle(ctx, record)
}

func (h sealLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return sealLogHandler{h.Handler.WithAttrs(attributes), h.server}
}

func (r *run) reuseSealedDisk(target *server) func() {
	return r.reuseSeal(target, pick([]string{"unchanged", "unchanged", "crash", "witness-restart", "witness-rollback", "drain"}))
}

func (r *run) reuseSealOnFirstHost(target *server) func() { return r.reuseSeal(target, "first-host") }

func (r *run) reuseSealAfterBackup(target *server) func() { return r.reuseSeal(target, "backup") }

// reuseSeal lets a store seal its disk, start again and commit. It or its witness then returns on a disk from the time of the seal.
func (r *run) reuseSeal(target *server, variant string) func() {
	if !r.claimDiskLoss() {
		return doNothing
	}
	// The older disk gets the time to answer.
	defer time.Sleep(outageTime)
	others := shuffle(listOtherZones(target.Zone))
	absentZone, witnessZone := others[0], others[1]
	sealed, witnesses := pick(r.selectStores(target.Zone)), r.selectStores(witnessZone)
	endOutage := r.startOutage(r.selectStores(absentZone))
	older, restoreBackup := []*server{sealed}, sealed.Disk.TakeSnapshot()
	if pauseBriefly(); variant == "backup" {
		// The backup then catches up in fewer frames than the sealed disk has written, so its high-water mark stays lower.
		time.Sleep(3 * outageTime)
	}
	sealed.stopWithin(recoveryBound)
	r.logger.Info("stopped a store during an outage", "node", sealed, "variant", variant)
	// One voter may hear of an incarnation that is never verified. It then stops the one that has resumed with the other voter.
	sealed.restartsIfSuperseded = true
	r.afterRepairs = append(r.afterRepairs, func() {
		r.waitForRecovery()
		sealed.restartsIfSuperseded = false
	})
	if variant == "first-host" {
		moveBack := combine(sealed.Kill, sealed.Disk.TakeSnapshot(), sealed.Disk.DetachRuntimeDirectory(), endOutage)
		r.startServers(sealed)
		return r.hideWritesWith(older, others, moveBack)
	}
	if hasChance(60) {
		sealed.CutPower()
	}
	if variant == "witness-rollback" {
		older = witnesses
	}
	rollBack := takeSnapshots(older)
	switch variant {
	case "backup":
		rollBack = combine(sealed.Kill, sealed.Disk.TakeSnapshot())
		restoreBackup()
		r.startServers(sealed)
	case "crash":
		// The snapshot and the power loss fall around the witness's reply.
		r.startServers(sealed)
		time.Sleep(drawDuration(0, 40*time.Millisecond))
		rollBack = takeSnapshots(older)
		if hasChance(50) {
			time.Sleep(drawDuration(0, 40*time.Millisecond))
			sealed.CutPower()
		}
	case "witness-restart":
		r.takeDown(witnesses, pick([]func(*server){(*server).Kill, (*server).stop, (*server).CutPower}))()
	case "drain":
		r.repairs = append(r.repairs, r.drainStore(nil))
	}
	if hasChance(50) {
		r.startServers(sealed)
	}
	endOutage()
	pauseForWrites()
	r.startServers(sealed)
	// Mostly, the store that shares the seal misses the writes.
	otherZones := append(listOtherZones(older[0].Zone, absentZone), absentZone)
	if hasChance(25) {
		slices.Reverse(otherZones)
	}
	return r.hideWritesWith(older, otherZones, rollBack)
}

// killDuringBootstrap kills the store once another has the topology.
func (r *run) killDuringBootstrap(ctx context.Context, late *server) {
	hasTopology := func(other *server) bool {
		status, _ := tessalyv1.NewClusterServiceClient(r.connections[other]).GetNodeStatus(ctx, new(tessalyv1.GetNodeStatusRequest))
		return other.isStore() && status.GetTopologyVersion() > 0
	}
	for ctx.Err() == nil && !slices.ContainsFunc(r.selectOthers([]*server{late}), hasTopology) {
		time.Sleep(pollInterval / 5)
	}
	r.takeDown([]*server{late}, (*server).Kill)
}

// returnAfterBootstrap starts the store that has missed the bootstrap, while another zone is down. It reports whether the two zones
// have served if they had to.
func (r *run) returnAfterBootstrap(late *server) bool {
	others := shuffle(listOtherZones(late.Zone))
	if hasChance(50) {
		rollBack := takeSnapshots([]*server{late})
		endOutage := r.startOutage(r.selectStores(others[0]))
		r.startServers(late)
		restart := r.hideWritesWith([]*server{late}, others, combine(rollBack, endOutage))
		time.Sleep(outageTime)
		restart()
		return r.waitForRecovery()
	}
	defer r.startOutage(r.selectStores(others[0]))()
	r.startServers(late)
	// The store's replicas may be moving to a spare one.
	return len(r.selectStores(late.Zone)) > 1 || r.requireServiceWithout(others[0])
}
