// Package fault injects a seeded sequence of faults into a local cluster, and records them in a history.
package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/history"
)

const (
	// controlTimeout limits the retries of a call that injects or removes a fault.
	controlTimeout = 2 * time.Minute

	minimumDuration = 200 * time.Millisecond
	maximumDuration = 4 * time.Second
	// maximumIdleTime is the longest time without a fault between two episodes.
	maximumIdleTime = 2 * time.Second
	// combinedPercent of the episodes have a second fault, and half of those a third.
	combinedPercent = 40
	// overlapPercent of the episodes that change no disk and no membership end without a wait for recovery,
	// so that the next faults hit a cluster that is still recovering.
	overlapPercent = 30
)

// errStalled ends the sequence after a wait has timed out. The history has the reason.
var errStalled = errors.New("the cluster did not recover")

// Options configures an Injector.
type Options struct {
	Cluster  *devcluster.Cluster
	Recorder *history.Recorder
	Seed     uint64
	// Names selects the faults; see ParseNames.
	Names []string
	// WaitTimeout limits each wait for availability or recovery.
	WaitTimeout time.Duration
	Load        Load
	Progress    io.Writer
}

// Load is what an Injector needs of the clients.
type Load interface {
	// WaitUntilServing returns once every gateway but the excluded ones commits writes and answers checks.
	WaitUntilServing(ctx context.Context, excluded []string) error
	// WaitUntilArchived returns once every vault copy has archived the time of the call.
	WaitUntilArchived(ctx context.Context) error
	// SuspendProcedures returns once no restore or other procedure of several writes runs. None starts before resume is called.
	SuspendProcedures(ctx context.Context) (resume func(), err error)
	// DateRequestIDs makes later writes acceptable to a shard that has lost request IDs.
	DateRequestIDs()
}

// Injector runs episodes: it injects one to three faults, holds them, removes them and waits for recovery.
type Injector struct {
	Options
	random       *rand.Rand
	episodeCount uint64
	// queue holds the rest of a permutation of Names, so that each fault occurs before any is repeated.
	queue []string
	// remaining is the time left for faults when the current episode began.
	remaining   time.Duration
	isRecovered bool
	hasStalled  bool
	logOffsets  map[string]int64
	// awaitsMerge is set while a store that has the writes of the latest loss may be absent.
	awaitsMerge bool
	// nodeWithFullDisk is allowed to exit.
	nodeWithFullDisk string
	// binaries has each zone's executable during a rolling upgrade. The current one is the empty string.
	binaries map[string]string
}

// NewInjector returns an injector for a healthy cluster.
func NewInjector(options Options) *Injector {
	return &Injector{Options: options, isRecovered: true, logOffsets: map[string]int64{}}
}

// injection is a fault in effect.
type injection struct {
	history.Fault
	// zones lists the zones whose live nodes are affected. With at most one, the others must keep serving.
	zones []string
	// excluded lists further gateways that need not serve.
	excluded []string
	// duration, unless zero, replaces the random duration of the episode.
	duration time.Duration
	// undo, unless nil, removes what a restart of stopped nodes and a healed network do not.
	undo  func(context.Context) error
	start history.Time
}

// Run starts episodes until duration has passed, and returns with no fault in effect. It returns an error
// only if a fault could not be injected or removed.
func (i *Injector) Run(ctx context.Context, duration time.Duration) error {
	for deadline := time.Now().Add(duration); time.Until(deadline) > 0 && ctx.Err() == nil; {
		if i.remaining = time.Until(deadline); len(i.Names) == 0 {
			wakeup.Sleep(ctx, i.remaining)
			break
		}
		// Each episode has its own sequence, so that timing in one does not change the choices of the next.
		i.episodeCount++
		i.random = rand.New(rand.NewPCG(^i.Seed, i.episodeCount))
		if i.isRecovered {
			wakeup.Sleep(ctx, i.pickDuration(minimumDuration, maximumIdleTime))
		}
		if err := i.runEpisode(ctx); errors.Is(err, errStalled) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (i *Injector) runEpisode(ctx context.Context) error {
	faults := i.pickFaults()
	zone, duration, mayOverlap := pick(i, devcluster.Zones), i.pickDuration(minimumDuration, maximumDuration), i.hasChance(overlapPercent)
	changesState := faults[0].class != classTransient
	if !i.isRecovered && slices.ContainsFunc(faults, func(fault definition) bool { return fault.class != classTransient || fault.needsRunningNodes }) {
		if err := i.awaitRecovery(ctx); err != nil {
			return err
		}
	}
	injections, err := i.injectFaults(ctx, faults, zone)
	if err == nil {
		i.sustainFaults(ctx, injections, duration)
	}
	if err = errors.Join(err, i.removeFaults(ctx, injections)); err != nil {
		return err
	}
	if i.isRecovered = false; mayOverlap && !changesState {
		return nil
	}
	return i.awaitRecovery(ctx)
}

// pickFaults returns the faults of an episode in the order of injection. Only the first can change a disk
// or the membership, which keeps every episode within the documented assumptions.
func (i *Injector) pickFaults() []definition {
	if len(i.queue) == 0 {
		i.queue = slices.Clone(i.Names)
		i.random.Shuffle(len(i.queue), func(a, b int) { i.queue[a], i.queue[b] = i.queue[b], i.queue[a] })
	}
	faults := []definition{findDefinition(i.queue[0])}
	i.queue = i.queue[1:]
	for percent := combinedPercent; len(faults) < 3 && faults[0].class != classExclusive && i.hasChance(percent); percent = 50 {
		extra := findDefinition(pick(i, i.Names))
		if extra.class == classTransient && !slices.ContainsFunc(faults, func(fault definition) bool { return fault.name == extra.name }) {
			faults = append(faults, extra)
		}
	}
	slices.SortStableFunc(faults, func(a, b definition) int { return a.getOrder() - b.getOrder() })
	return faults
}

func (i *Injector) injectFaults(ctx context.Context, faults []definition, zone string) (injections []*injection, err error) {
	for index, fault := range faults {
		if index > 0 && i.hasChance(40) {
			zone = pick(i, devcluster.Zones)
		}
		injected := &injection{Fault: history.Fault{Name: fault.name}, start: i.Recorder.Now()}
		injections = append(injections, injected)
		if err := fault.inject(i, ctx, zone, injected); err != nil {
			return injections, fmt.Errorf("inject fault=%s in zone=%s: %w", fault.name, zone, err)
		}
		if len(injected.Minority) > 0 {
			injected.start, injected.HasLeases = i.Recorder.Now(), i.Cluster.Manifest().HasLeases
		}
		fmt.Fprintf(i.Progress, "%s episode %d: %s %s\n", i.Recorder.Now(), i.episodeCount, fault.name, injected.Target)
	}
	return injections, nil
}

// sustainFaults keeps the faults for duration. If the cluster must survive them, it also keeps them until the cluster serves.
func (i *Injector) sustainFaults(ctx context.Context, injections []*injection, duration time.Duration) {
	var zones, excluded []string
	for _, injected := range injections {
		duration, zones, excluded = max(duration, injected.duration), append(zones, injected.zones...), append(excluded, injected.excluded...)
	}
	wakeup.Sleep(ctx, duration)
	slices.Sort(zones)
	if zones = slices.Compact(zones); len(zones) > 1 {
		return
	}
	for _, zone := range zones {
		excluded = append(excluded, i.listNodes(devcluster.RoleGateway, zone)...)
	}
	_ = i.recordWait(ctx, history.AwaitAvailability, func(ctx context.Context) error { return i.Load.WaitUntilServing(ctx, excluded) })
}

// removeFaults records the faults, heals the network, and resumes or starts every node.
func (i *Injector) removeFaults(ctx context.Context, injections []*injection) (err error) {
	for _, injected := range injections {
		i.Recorder.Add(&history.Event{Kind: history.InjectFault, Start: injected.start, Fault: &injected.Fault})
	}
	err = errors.Join(i.InspectNodes(), i.Cluster.Heal())
	for _, node := range i.Cluster.Manifest().Nodes {
		if node.Paused {
			err = errors.Join(err, i.Cluster.ResumeNode(node.Name))
		}
		err = errors.Join(err, i.startNodes(node.Name))
	}
	for _, injected := range slices.Backward(injections) {
		if injected.undo != nil {
			err = errors.Join(err, injected.undo(ctx))
		}
	}
	return err
}

func (i *Injector) awaitRecovery(ctx context.Context) error {
	err := i.recordWait(ctx, history.AwaitRecovery, func(ctx context.Context) error {
		if err := i.WaitUntilHealthy(ctx); err != nil {
			return err
		}
		return i.Load.WaitUntilServing(ctx, nil)
	})
	if i.isRecovered = err == nil; !i.isRecovered {
		return errStalled
	}
	// A store is not healthy until it has sent the revocations of its abandoned replicas.
	if i.awaitsMerge {
		i.awaitsMerge = false
		i.Recorder.Add(&history.Event{Kind: history.InjectFault, Start: i.Recorder.Now(), Fault: &history.Fault{Name: "merge", IsMerge: true}})
	}
	return nil
}

func (i *Injector) recordWait(ctx context.Context, kind history.Kind, wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, i.WaitTimeout)
	defer cancel()
	event := &history.Event{Kind: kind, Start: i.Recorder.Now()}
	err := wait(ctx)
	i.Recorder.AddResult(event, err)
	i.hasStalled = i.hasStalled || err != nil
	return err
}

// HasStalled reports whether a wait for the cluster has failed, which fails the run.
func (i *Injector) HasStalled() bool { return i.hasStalled }

// listNodes returns the nodes of a role in a zone, or in all zones if zone is empty.
func (i *Injector) listNodes(role devcluster.Role, zone string) (names []string) {
	for _, node := range i.Cluster.ListNodes(role) {
		if zone == "" || node.Zone == zone {
			names = append(names, node.Name)
		}
	}
	return names
}

func (i *Injector) hasChance(percent int) bool { return i.random.IntN(100) < percent }

func (i *Injector) pickDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}

func pick[Element any](i *Injector, elements []Element) Element {
	return elements[i.random.IntN(len(elements))]
}
