package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

// The faults of this file take several steps, which random faults would rarely combine.

const (
	// commandTimeout limits a command that changes the membership during other faults.
	commandTimeout = 5 * time.Second
	// outageTime passes before the operator trusts a disk. It exceeds the timeout of a write, so that no acknowledgement
	// of the abandoned history arrives after the command.
	outageTime = 2 * time.Second
)

// pauseForWrites lets some requests pass.
func pauseForWrites() { time.Sleep(drawDuration(100*time.Millisecond, 1500*time.Millisecond)) }

func (r *run) selectReplaceableStores() []*server {
	return filter(r.servers, func(s *server) bool { return s.isStore() && len(r.selectStores(s.Zone)) > 1 })
}

// drainStore moves the replicas of a zone with two stores from one to the other. The other faults race with the move.
func (r *run) drainStore(*server) func() {
	candidates := r.selectReplaceableStores()
	if len(candidates) == 0 {
		return doNothing
	}
	drained := pick(candidates)
	r.startDrainCommand(drained, "--detach")
	return func() {
		if hasChance(70) {
			r.startDrainCommand(drained, "--cancel")
		}
	}
}

func (r *run) startDrainCommand(drained *server, flag string) {
	r.startCommand("cluster", "drain-node", drained.Name, flag)
}

func (r *run) startCommand(arguments ...string) {
	r.commands.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		_ = r.runCommand(ctx, arguments...) // Other faults may prevent it.
	})
}

// rejoinStore drains and removes a store while the other faults last, and adds it again after them.
func (r *run) rejoinStore(*server) func() {
	candidates := r.selectReplaceableStores()
	if len(candidates) == 0 {
		return doNothing
	}
	removed, finished := pick(candidates), make(chan struct{})
	go func() {
		defer close(finished)
		ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
		defer cancel()
		if r.runCommand(ctx, "cluster", "drain-node", removed.Name) == nil {
			_ = r.runCommand(ctx, "cluster", "remove-node", removed.Name, "--yes") // Other faults may prevent it.
		}
	}()
	r.repairs = append(r.repairs, func() {
		<-finished
		r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
			return pollUntilSuccess(ctx, func() error {
				return r.runCommand(ctx, "cluster", "add-node", removed.Name, "--address", removed.Listen.NodeAddress)
			})
		})
	})
	return doNothing
}

// claimDiskLoss reports whether a disk may lose data now. The guarantees allow one such disk at a time. An operator is
// also needed if the loss takes a report, or the reported entries, from a store that is still being verified.
func (r *run) claimDiskLoss() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if r.hasLostDisk || r.waitUntilVoting(ctx, zones, nil) != nil {
		return false
	}
	r.hasLostDisk = true
	return true
}

// claimRollback is claimDiskLoss that allows a rollback during a verification. No write may be lost then either.
func (r *run) claimRollback() bool {
	if r.hasLostDisk {
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	r.hasLostDisk, r.mayNeedOperator = true, r.waitUntilVoting(ctx, zones, nil) != nil
	return true
}

// trustDisksIfNeeded runs the operator's command only if a voter still waits for entries that the rollback has removed.
func (r *run) trustDisksIfNeeded() {
	r.mayNeedOperator = false
	ctx, cancel := context.WithTimeout(context.Background(), serviceBound)
	defer cancel()
	if r.waitUntilVoting(ctx, zones, nil) == nil || !r.hasProblem("lacks entries that another voter has reported") {
		return
	}
	// The interval is empty, so the checkers allow a quarantine but no loss.
	fault := &history.Fault{Name: trustDiskFault, Loss: &history.Interval{Start: math.MaxInt64, End: r.recorder.Now()}}
	defer r.recorder.Add(&history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: fault})
	r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		return pollUntilSuccess(ctx, func() error { return r.trustDisks(ctx, r.servers[0].Listen.GRPCAddress) })
	})
}

func (r *run) eraseDisk(target *server) func() {
	if !r.claimDiskLoss() {
		return doNothing
	}
	r.hasErasedDisk = true
	return r.takeDown([]*server{target}, func(erased *server) {
		erased.CutPower()
		erased.Disk.Erase()
	})
}

// takeSnapshots returns the function that stops the servers, with or without a reboot, and rolls their disks back.
func takeSnapshots(servers []*server) (rollBack func()) {
	var restores []func()
	for _, copied := range servers {
		restores = append(restores, combine(pick([]func(){copied.Kill, copied.CutPower}), copied.Disk.TakeSnapshot()))
	}
	return combine(restores...)
}

func (r *run) rollBackDisk(target *server) func() {
	if !r.claimRollback() {
		return doNothing
	}
	rollBack := takeSnapshots([]*server{target})
	pauseForWrites()
	rollBack()
	return func() { r.startServers(target) }
}

func (r *run) rollBackMajority(target *server) func() {
	if !r.claimRollback() {
		return doNothing
	}
	return r.hideWrites(r.selectStores(target.Zone))
}

// hideWrites lets two zones commit without the third. Then the older stores return on disks from before those writes,
// and the third zone's stores rejoin. The one zone that has the writes stays away until the result is called.
func (r *run) hideWrites(older []*server) func() {
	return r.hideWritesWith(older, shuffle(listOtherZones(older[0].Zone)), takeSnapshots(older))
}

// hideWritesWith is hideWrites in which otherZones[0] misses the writes, and rollBack stops the older stores and replaces their disks.
func (r *run) hideWritesWith(older []*server, otherZones []string, rollBack func()) func() {
	var rejoin func()
	if lagging := r.selectStores(otherZones[0]); hasChance(50) {
		rejoin = r.isolateServers(lagging)
	} else {
		rejoin = r.takeDown(lagging, (*server).Kill)
	}
	time.Sleep(drawDuration(time.Second, 3*time.Second))
	r.zoneAhead = otherZones[1]
	var restart func()
	if hasChance(70) {
		restart = r.takeDown(r.selectStores(otherZones[1]), (*server).Kill)
	} else {
		restart = r.isolateServers(r.selectZone(otherZones[1]))
	}
	r.logger.Info("rolling disks back", "nodes", older)
	rollBack()
	r.startServers(older...)
	rejoin()
	return restart
}

// trustOlderDisk makes the cluster forget acknowledged writes, as an operator's mistake would, and reports whether the
// other two zones serve afterwards. The gateways without a store keep what they have received.
func (r *run) trustOlderDisk() bool {
	event := &history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: &history.Fault{Name: trustDiskFault}}
	if !r.waitForRecovery() {
		return false
	}
	defer r.recorder.Add(event)
	older := r.selectStores(pick(zones))
	bringBack := r.hideWrites(older)
	time.Sleep(outageTime)
	event.Fault.Loss = &history.Interval{Start: event.Start, End: r.recorder.Now()}
	isServing := r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		if r.lacksMovedReplica(ctx, older) {
			// The command cannot re-form that shard, and asks for the absent store. All zones must then serve, without any loss.
			bringBack()
			bringBack, event.Fault.Loss = doNothing, nil
			return r.workload.WaitUntilAnswering(ctx, nil)
		}
		if err := pollUntilSuccess(ctx, func() error { return r.trustDisks(ctx, older[0].Listen.GRPCAddress) }); err != nil {
			return err
		}
		return r.workload.WaitUntilAnswering(ctx, listNames(r.selectZone(r.zoneAhead)))
	})
	time.Sleep(drawDuration(time.Second, 3*time.Second))
	bringBack()
	return isServing && r.waitForMerge()
}

// waitForMerge reports whether the returned stores have sent their revocations, and records that for the checkers.
func (r *run) waitForMerge() bool {
	event := &history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: &history.Fault{Name: "merge", IsMerge: true}}
	isMerged := r.waitForRecovery() && r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		return pollUntilSuccess(ctx, func() error {
			for _, store := range filter(r.servers, (*server).isStore) {
				status, err := tessalyv1.NewClusterServiceClient(r.connections[store]).GetNodeStatus(ctx, new(tessalyv1.GetNodeStatusRequest))
				if err != nil || strings.Contains(strings.Join(status.Problems, "; "), "abandoned replica") {
					return errors.Join(err, fmt.Errorf("node=%s has problems=%q", store, status.GetProblems()))
				}
			}
			return nil
		})
	})
	if isMerged {
		r.recorder.Add(event)
	}
	return isMerged
}

// lacksMovedReplica reports whether a replica has moved between the older stores since their snapshots, so that two disks of its
// group were rolled back, and the plan of trust-disk finds no state on the new voter.
func (r *run) lacksMovedReplica(ctx context.Context, older []*server) bool {
	if len(older) == 1 {
		return false
	}
	request := &tessalyv1.ForceVerificationRequest{AllStores: true, ValidateOnly: true}
	plan, err := tessalyv1.NewClusterServiceClient(r.connections[older[0]]).ForceVerification(ctx, request)
	return slices.ContainsFunc(older, func(store *server) bool {
		return strings.Contains(fmt.Sprint(plan.GetProblems(), err), store.Name+" has no state")
	})
}

// trustDuringMove stops the stores while replicas move, and trusts the disks of those that return. They may lag in their logs
// and in their configurations, but no disk is an older copy. So the command must either refuse or lose nothing.
func (r *run) trustDuringMove() bool {
	if !r.waitForRecovery() {
		return false
	}
	event := &history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: &history.Fault{Name: trustDuringMoveFault}}
	defer r.recorder.Add(event)
	stores := shuffle(filter(r.servers, (*server).isStore))
	returning := stores[:pick([]int{2, 2, 3})+2*(r.maxVotersPerZone-1)]
	// The first store by name installs the epoch.
	slices.SortFunc(returning, func(left, right *server) int { return cmp.Compare(left.Name, right.Name) })
	if r.drainStore(nil); r.maxVotersPerZone == 1 {
		r.waitForNewLearner()
	}
	r.changeVotersPerZone(nil)
	// Delays widen the intervals in which only some stores have logged or applied a change.
	var ends []func()
	for _, lagging := range returning {
		ends = append(ends, pick([]func(*server) func(){r.slowDisk, r.delayLinks})(lagging))
	}
	time.Sleep(drawDuration(0, 2*time.Second))
	if hasChance(70) {
		ends = append(ends, cutLinks(listLinksBetween(returning, r.selectOthers(returning))))
		time.Sleep(drawDuration(0, time.Second))
	}
	if hasChance(50) {
		r.takeDown(stores, (*server).CutPower)
	}
	returning[0].CutPower()
	restart := r.takeDown(stores, (*server).Kill)
	combine(ends...)()
	r.startServers(returning...)
	time.Sleep(outageTime)
	ctx, cancel := context.WithTimeout(context.Background(), 2*commandTimeout)
	defer cancel()
	endpoint := returning[0].Listen.GRPCAddress
	switch rand.IntN(6) {
	case 0:
		// The absent stores return during the command, which waits a second for them in its plan and again before it starts.
		time.AfterFunc(drawDuration(time.Second, 2*time.Second), restart)
	case 1:
		// They return just after the epoch is installed, while that store is cut off.
		go func() {
			if r.waitForEpoch(ctx, returning[0]) {
				defer cutLinks(r.listServerLinks(returning[0]))()
				restart()
				time.Sleep(drawDuration(time.Second, 3*time.Second))
			}
		}()
	case 2, 3, 4:
		// That store and one recipient are cut off between the plan and the installation, so only they know of the epoch, and the others still commit in
		// the earlier one. Its calls to itself are slow, which leaves time for the cut.
		const latency = 100 * time.Millisecond
		isolated := []*server{returning[0], returning[len(returning)-1]}
		if gateways := r.selectOthers(stores); len(gateways) > 0 {
			isolated[1] = pick(gateways)
		}
		ownLink := returning[0].GetLink(returning[0].Machine)
		ownLink.Latency += latency
		time.AfterFunc(latency*3/2, func() {
			ownLink.Latency -= latency
			defer cutLinks(listLinksBetween(isolated, r.selectOthers(isolated)))()
			restart()
			time.Sleep(drawDuration(2*time.Second, 4*time.Second))
		})
		request := &tessalyv1.ForceVerificationRequest{AllStores: true, WitnessStopped: true}
		_, _ = tessalyv1.NewClusterServiceClient(r.connections[returning[0]]).ForceVerification(ctx, request) // It may refuse.
	}
	// The interval is empty, so the checkers allow a quarantine but no loss.
	event.Fault.Loss = &history.Interval{Start: math.MaxInt64, End: r.recorder.Now()}
	_ = r.trustDisks(ctx, endpoint) // It may refuse.
	pauseForWrites()
	restart()
	return r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		return pollUntilSuccess(ctx, func() error { return r.endQuarantine(ctx, endpoint) })
	})
}

// waitForEpoch reports whether the store's topology has got the version of an epoch before ctx ended.
func (r *run) waitForEpoch(ctx context.Context, store *server) bool {
	for ; ctx.Err() == nil; time.Sleep(pollInterval / 5) {
		status, _ := tessalyv1.NewClusterServiceClient(r.connections[store]).GetNodeStatus(ctx, new(tessalyv1.GetNodeStatusRequest))
		if status.GetTopologyVersion() > math.MaxUint32 {
			return true
		}
	}
	return false
}

// waitForNewLearner returns once a shard has a learner, or after commandTimeout.
func (r *run) waitForNewLearner() {
	for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if slices.ContainsFunc(slices.Concat(r.listReplicas()[1:]...), func(replica replicaStatus) bool { return len(replica.GetLearners()) > 0 }) {
			return
		}
	}
}

// trustDisks runs the command on the node at endpoint, and ends any quarantine that results.
func (r *run) trustDisks(ctx context.Context, endpoint string) error {
	if err := r.runCommand(ctx, "cluster", "trust-disk", "--yes", "--witness-stopped", "--endpoint", endpoint); err != nil {
		return err
	}
	return r.endQuarantine(ctx, endpoint)
}

func (r *run) endQuarantine(ctx context.Context, endpoint string) error {
	output, err := r.readCommandOutput(ctx, "recovery", "status", "--json", "--endpoint", endpoint)
	if bytes.Contains(output, []byte(`"forming"`)) {
		return fmt.Errorf("a shard without a leader may be quarantined: %s", output)
	}
	if err != nil || !bytes.Contains(output, []byte(`"quarantined"`)) {
		return err
	}
	var status struct {
		MissingSince string `json:"missing_since"`
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return err
	}
	return r.runCommand(ctx, "recovery", "accept", "--missing-since", status.MissingSince, "--yes", "--endpoint", endpoint)
}

// cutAllPower reboots every machine, usually while the target has entries that no other store has.
func (r *run) cutAllPower(target *server) func() {
	heal := doNothing
	if hasChance(75) {
		heal, r.zoneAhead = r.isolateFromStores(target), target.Zone
		time.Sleep(drawDuration(50*time.Millisecond, 400*time.Millisecond))
	}
	defer heal()
	return r.reboot(r.servers)
}

// cutPowerDuringSyncs reboots every machine while the stores have many entries that no fsync has covered.
func (r *run) cutPowerDuringSyncs(*server) func() {
	// The cluster may be returning from the same fault.
	pauseForWrites()
	for _, slowed := range r.servers {
		slowed.Disk.SyncLatency = time.Second
	}
	time.Sleep(drawDuration(200*time.Millisecond, time.Second))
	restart := r.reboot(r.servers)
	for _, slowed := range r.servers {
		slowed.Disk.SyncLatency = sandbox.DefaultSyncLatency
	}
	return restart
}

// transferDuringCuts moves the leaders while a gateway is cut off with running leases, which the new leaders must assume. Each
// cut is too short to start a probation.
func (r *run) transferDuringCuts(*server) func() {
	for range 3 {
		heal := cutLinks(r.listServerLinks(pick(filter(r.servers, (*server).isGateway))))
		for shard := range r.shardCount {
			go r.transferShard(shard)
		}
		time.Sleep(130 * time.Millisecond)
		heal()
		time.Sleep(drawDuration(300*time.Millisecond, 700*time.Millisecond))
	}
	return doNothing
}

// returnLeaders holds back what a gateway sends to a leader, while the shards move to another store and then to that one.
func (r *run) returnLeaders(*server) func() {
	stores := filter(r.servers, (*server).isStore)
	for range 2 {
		leader := r.findLeader(rand.Uint32N(r.shardCount))
		if leader == nil {
			break
		}
		heal := cutLinks(listLinks([]*server{pick(filter(r.servers, (*server).isGateway))}, []*server{leader}))
		for _, successor := range []*server{pick(stores), leader} {
			time.Sleep(drawDuration(100*time.Millisecond, 400*time.Millisecond))
			for shard := range r.shardCount {
				if current := r.findLeader(shard); current != nil {
					r.transferShardTo(shard, current, successor)
				}
			}
		}
		time.Sleep(50 * time.Millisecond)
		heal()
		time.Sleep(300 * time.Millisecond)
	}
	return doNothing
}

// deposeLeaders cuts off each new leader of a shard just after its election, and lets the previous one rejoin. That
// leaves uncommitted entries of several terms in the logs and at the gateways.
func (r *run) deposeLeaders(*server) func() {
	shard, heal := rand.Uint32N(r.shardCount), doNothing
	var deposed *server
	for range 2 + rand.IntN(3) {
		leader := r.findLeader(shard)
		for deadline := time.Now().Add(2 * time.Second); (leader == nil || leader == deposed) && time.Now().Before(deadline); leader = r.findLeader(shard) {
			time.Sleep(drawDuration(0, pollInterval))
		}
		if leader == nil {
			break
		}
		time.Sleep(drawDuration(0, pick([]time.Duration{time.Millisecond, 50 * time.Millisecond, time.Second})))
		r.logger.Info("deposing a leader", "shard", shard, "node", leader)
		healPrevious := heal
		deposed, heal = leader, pick([]func(*server) func(){r.isolateFromStores, r.isolateFromStores, r.cutOneDirection, r.pauseProcess})(leader)
		healPrevious()
	}
	return heal
}
