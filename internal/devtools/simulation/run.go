// Package simulation runs a cluster of production nodes in package sandbox, under the workload and the checkers of
// package verify. docs/contributing.md describes how to run it.
//
// A run alternates two kinds of phases, as TigerBeetle's simulator does. A safety phase injects any faults, and
// requires only that no answer is wrong. A liveness phase keeps faults on one zone, heals the other two, and requires
// their gateways to serve within serviceBound.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
	"github.com/tessaly/registry/internal/provision"
)

const (
	// serviceBound covers the detection of a silent connection, an election and the wait for a lease, each a few times.
	serviceBound = 12 * time.Second
	// recoveryBound limits each wait after all faults have ended.
	recoveryBound = time.Minute
	roundCount    = 2
	// trustDiskFault ends a run, because it may lose writes.
	trustDiskFault = "trust-disk"
	// trustDuringMoveFault ends a run too, because it leaves a store drained.
	trustDuringMoveFault = "trust-during-move"
	// drainedMachinesFault ends a run for the same reason.
	drainedMachinesFault = "drained-machines"
)

// exclusiveFaults are injected at most once, and without other faults.
var exclusiveFaults = []string{trustDiskFault, trustDuringMoveFault, drainedMachinesFault, rebootsInOutageFault, missedBootstrapFault, divergenceFault}

// Options configures a run.
type Options struct {
	// Directory is an empty one, for the certificates and the other real files.
	Directory string
	// Faults names the faults to inject. If it is empty, the seed chooses a subset of all.
	Faults []string
	// Log receives the log of the run and of every node.
	Log io.Writer
}

// run is the state of one simulation. It belongs to the goroutine that injects the faults.
type run struct {
	options    Options
	logger     *slog.Logger
	directory  provision.Directory
	servers    []*server
	shardCount uint32
	faults     []fault
	// maxVotersPerZone is the setting at the bootstrap. Each zone has at least that many stores.
	maxVotersPerZone int
	// hasSlowElections is set for sequences that need it. It excludes the rounds, since serviceBound would not hold.
	hasSlowElections bool
	sequences        []voterSequence
	// commands counts those that run in the background.
	commands sync.WaitGroup

	connections map[*server]*grpc.ClientConn
	recorder    *history.Recorder
	workload    *workload.Workload
	// origin is the recorder's time at which the sandbox's elapsed time was zero.
	origin history.Time
	// exits holds an event for each process that has exited unasked.
	exits []*history.Event

	// zoneAhead is one whose logs a fault has left longer than the others. It is the hardest one to do without.
	zoneAhead string
	// repairs, and then afterRepairs, are called once all faults have ended.
	repairs, afterRepairs []func()
	hasWrongClock         bool
	// hasLostDisk is set from a rollback or an erasure until the next recovery, and hasErasedDisk only for the latter.
	hasLostDisk, hasErasedDisk bool
	// mayNeedOperator is set from a rollback during another store's verification until the end of that phase.
	mayNeedOperator bool
	// lateStore, if set, has been killed during the bootstrap.
	lateStore *server
}

// Run simulates one cluster, and returns the violated promises. It must be called by the function that sandbox.Run starts.
func Run(options Options) (*Report, error) {
	r := &run{options: options, directory: provision.Directory(options.Directory), shardCount: pick([]uint32{1, 1, 2, 3}), recorder: history.NewRecorder()}
	r.origin = r.recorder.Now().Add(-sandbox.GetElapsedTime())
	r.logger = slog.New(slog.NewTextHandler(options.Log, &slog.HandlerOptions{ReplaceAttr: r.replaceLogTime}))
	if err := errors.Join(r.chooseFaults(), r.startCluster()); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		r.workload.RunRaces(ctx, stop, pick([]time.Duration{200 * time.Millisecond, 400 * time.Millisecond}))
	}()
	time.Sleep(time.Second)
	isLive := r.runRounds() && r.waitForRecovery()
	close(stop)
	cancel()
	<-stopped
	if isLive {
		r.recordWait(history.AwaitRecovery, recoveryBound, r.workload.ReadAllRecords)
		if len(r.selectReplaceableStores()) == 0 && r.choosesFault(divergenceFault, 10) {
			r.recordWait(history.AwaitRecovery, recoveryBound, r.requireDivergenceReport)
		}
	}
	return r.checkHistory(), nil
}

func (r *run) getTrueTime() history.Time { return r.origin.Add(sandbox.GetElapsedTime()) }

// replaceLogTime gives every line the time of the history, whatever the clock of its node shows.
func (r *run) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.String(slog.TimeKey, r.getTrueTime().String())
	}
	return attribute
}

// chooseFaults enables few kinds in some runs and many in others, since some bugs need one fault often.
func (r *run) chooseFaults() error {
	r.chooseVoters()
	for _, name := range r.options.Faults {
		index := slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })
		if index >= 0 {
			r.faults = append(r.faults, faults[index])
		} else if !slices.Contains(exclusiveFaults, name) && !isVoterFault(name) {
			return fmt.Errorf("fault=%q is unknown", name)
		}
	}
	if len(r.options.Faults) == 0 {
		r.faults = shuffle(faults)[:2+rand.IntN(len(faults)-1)]
	}
	return nil
}

// choosesFault reports whether an exclusive fault is named, or none is and the seed chooses it.
func (r *run) choosesFault(name string, percent int) bool {
	return slices.Contains(r.options.Faults, name) || len(r.options.Faults) == 0 && !r.hasSlowElections && hasChance(percent)
}

func (r *run) startCluster() error {
	if err := r.createServers(); err != nil {
		return err
	}
	r.startServers(r.servers...)
	profile, err := client.LoadProfile(r.directory.ProfileFile())
	if err != nil {
		return err
	}
	target := workload.Target{TLS: profile.TLS}
	for _, gateway := range filter(r.servers, (*server).isGateway) {
		target.Gateways = append(target.Gateways, workload.Endpoint{Name: gateway.Name, Address: gateway.Listen.GRPCAddress})
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryBound)
	defer cancel()
	if err := r.connectOperator(profile); err != nil {
		return err
	}
	bootstrapped := make(chan error)
	go func() {
		bootstrapped <- r.runCommand(ctx, "cluster", "bootstrap", "--shards", fmt.Sprint(r.shardCount), "--voters-per-zone", fmt.Sprint(r.maxVotersPerZone))
	}()
	var absentNames []string
	if r.choosesFault(missedBootstrapFault, 10) {
		r.lateStore = pick(filter(r.servers, (*server).isStore))
		absentNames = []string{r.lateStore.Name}
		r.killDuringBootstrap(ctx, r.lateStore)
	}
	if err := <-bootstrapped; err != nil {
		return err
	}
	if slices.Contains(r.options.Faults, slowSnapshotFault) {
		if err := writeLargeDocuments(ctx, profile); err != nil {
			return err
		}
	}
	if r.workload, err = workload.New(workload.Options{Target: target, Seed: rand.Uint64(), Prefix: "simulation/", RecorderID: "r"}, r.recorder); err != nil {
		return err
	}
	return r.workload.WaitUntilAnswering(ctx, absentNames)
}

// runRounds reports whether the cluster has served whenever it had to.
func (r *run) runRounds() bool {
	if r.lateStore != nil && !r.returnAfterBootstrap(r.lateStore) {
		return false
	}
	if r.hasSlowElections {
		return r.runSequences()
	}
	for range roundCount {
		for range 1 + rand.IntN(2) {
			r.runSafetyPhase()
		}
		if !r.runLivenessPhase() || r.hasLostDisk && !r.waitForRecovery() {
			return false
		}
	}
	if len(r.selectReplaceableStores()) == 0 && r.choosesFault(rebootsInOutageFault, 20) && !r.rebootDuringOutage() {
		return false
	}
	if !r.runSequences() {
		return false
	}
	if r.choosesFault(trustDiskFault, 10) {
		return r.trustOlderDisk()
	}
	if len(r.selectReplaceableStores()) > 0 && r.choosesFault(trustDuringMoveFault, 25) {
		return r.trustDuringMove()
	}
	if r.maxVotersPerZone == 1 && len(r.selectReplaceableStores()) > 0 && r.choosesFault(drainedMachinesFault, 25) {
		return r.loseDrainedMachines()
	}
	return true
}

// injectFaults injects count faults of at least the given scope, one shortly after the other. Half of them hit a leader
// if one is among the candidates. The result ends them in a random order.
func (r *run) injectFaults(count int, minScope scope, candidates []*server) (end func()) {
	var ends []func()
	allowed := filter(r.faults, func(candidate fault) bool { return candidate.scope >= minScope })
	for index := 0; index < count && len(allowed) > 0; index++ {
		injected, target := pick(allowed), pick(candidates)
		if leader := r.findLeader(rand.Uint32N(r.shardCount)); hasChance(50) && slices.Contains(candidates, leader) {
			target = leader
		}
		event := &history.Event{Kind: history.InjectFault, Start: r.recorder.Now(), Fault: &history.Fault{Name: injected.name, Target: target.Name}}
		r.logger.Info("injecting a fault", "fault", injected.name, "target", target)
		endFault := injected.inject(r, target)
		ends = append(ends, func() {
			pauseBriefly()
			r.logger.Info("ending a fault", "fault", injected.name, "target", target)
			endFault()
			r.recorder.Add(event)
		})
		pauseBriefly()
	}
	return combine(shuffle(ends)...)
}

// pauseBriefly ends within a round trip, an election or a lease.
func pauseBriefly() {
	time.Sleep(drawDuration(0, pick([]time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond})))
}

func (r *run) runSafetyPhase() {
	end := r.injectFaults(1+rand.IntN(3), scopeSafety, r.servers)
	time.Sleep(drawDuration(0, pick([]time.Duration{300 * time.Millisecond, 2500 * time.Millisecond})))
	end()
	if r.mayNeedOperator {
		r.trustDisksIfNeeded()
	}
	r.runRepairs()
}

func (r *run) runRepairs() {
	combine(slices.Concat(r.repairs, r.afterRepairs)...)()
	r.repairs, r.afterRepairs = nil, nil
}

// runLivenessPhase starts as soon as the majority has verified voters, whatever else the earlier faults have left behind.
func (r *run) runLivenessPhase() bool {
	order := shuffle(zones)
	if index := slices.Index(order, r.zoneAhead); index >= 0 && hasChance(75) {
		order[0], order[index] = order[index], order[0]
	}
	r.zoneAhead = ""
	minority := r.selectZone(order[0])
	// The status does not show a joint configuration, whose old half has lost the erased voter. The second wait outlasts it.
	if r.hasErasedDisk {
		for range 2 {
			if !r.waitForRecovery() {
				return false
			}
		}
	}
	if !r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error { return r.waitUntilVoting(ctx, order[1:], nil) }) {
		return false
	}
	r.logger.Info("starting a liveness phase", "minority", minority)
	defer r.runRepairs()
	defer r.injectFaults(1+rand.IntN(2), scopeMinority, minority)()
	r.injectFaults(rand.IntN(2), scopeMajority, r.selectOthers(minority))()
	return r.requireServiceWithout(order[0])
}

// waitForRecovery requires that every gateway serves, and that every zone has all data.
func (r *run) waitForRecovery() bool {
	r.hasLostDisk, r.hasErasedDisk = false, false
	return r.recordWait(history.AwaitRecovery, recoveryBound, func(ctx context.Context) error {
		if err := r.workload.WaitUntilAnswering(ctx, nil); err != nil {
			return err
		}
		return r.waitUntilReplicated(ctx)
	})
}

// recordWait reports whether wait has succeeded within bound.
func (r *run) recordWait(kind history.Kind, bound time.Duration, wait func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(context.Background(), bound)
	defer cancel()
	event := &history.Event{Kind: kind, Start: r.recorder.Now()}
	err := wait(ctx)
	r.recorder.AddResult(event, err)
	r.logger.Info("finished a wait", "kind", kind, "duration", time.Duration(event.End-event.Start), "error", err)
	return err == nil
}
