package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/devtools/simulation/sandbox"
	"github.com/tessaly/registry/internal/devtools/verify/history"
	"github.com/tessaly/registry/internal/nodepb"
)

// scope says where a fault may be injected while service is required.
type scope int

const (
	// scopeSafety faults affect several zones, or the state of a disk. No service is required until they have ended.
	scopeSafety scope = iota
	// scopeMinority faults affect only their target's zone, and the others must serve while they last.
	scopeMinority
	// scopeMajority faults are also ones from which a store recovers without the help of the minority.
	scopeMajority
)

// fault is one kind of fault. inject may take virtual time, and returns the function that ends the fault.
type fault struct {
	name   string
	scope  scope
	inject func(r *run, target *server) (end func())
}

var faults = []fault{
	{"kill", scopeMajority, (*run).killProcess},
	{"restart", scopeMajority, (*run).stopProcess},
	{"pause", scopeMajority, (*run).pauseProcess},
	{"freeze", scopeMajority, (*run).freezeMachine},
	{"reboot", scopeMinority, (*run).cutPower},
	{"orderly-reboot", scopeMinority, (*run).rebootInOrder},
	{"partition", scopeMajority, (*run).isolateServer},
	{"store-partition", scopeMajority, (*run).isolateFromStores},
	{"one-way", scopeMajority, (*run).cutOneDirection},
	{"outdated-gateways", scopeSafety, (*run).cutLinksToGateways},
	{"partial-partition", scopeSafety, (*run).cutRandomLinks},
	{"delay", scopeMajority, (*run).delayLinks},
	{"stall", scopeMajority, (*run).stallConnections},
	{"reset", scopeMajority, (*run).resetConnections},
	{"slow-disk", scopeMajority, (*run).slowDisk},
	{"slow-apply", scopeMinority, (*run).delayApply},
	{"slow-successor", scopeMinority, (*run).transferToSlowStore},
	{"clock", scopeMinority, (*run).stepClock},
	{"transfer", scopeMajority, (*run).transferLeadership},
	{"drain", scopeSafety, (*run).drainStore},
	{setVotersFault, scopeSafety, (*run).changeVotersPerZone},
	{"rejoin", scopeSafety, (*run).rejoinStore},
	{"empty-disk", scopeSafety, (*run).eraseDisk},
	{"older-disk", scopeSafety, (*run).rollBackDisk},
	{"older-majority", scopeSafety, (*run).rollBackMajority},
	{"sealed-disk", scopeSafety, (*run).reuseSealedDisk},
	{"sealed-first-host", scopeSafety, (*run).reuseSealOnFirstHost},
	{"sealed-backup", scopeSafety, (*run).reuseSealAfterBackup},
	{"power-cycle", scopeSafety, (*run).cutAllPower},
	{"unsynced-power-cycle", scopeSafety, (*run).cutPowerDuringSyncs},
	{"cut-transfers", scopeSafety, (*run).transferDuringCuts},
	{"returning-leaders", scopeSafety, (*run).returnLeaders},
	{"failovers", scopeSafety, (*run).deposeLeaders},
	{"second-host", scopeSafety, (*run).startOnSecondHost},
	{firstHostFault, scopeSafety, (*run).returnToFirstHost},
	{"replaced-machine", scopeSafety, (*run).bootReplacedMachine},
	{drainPowerLossFault, scopeSafety, (*run).cutPowerAfterDrains},
	{slowSnapshotFault, scopeSafety, (*run).eraseDisk},
}

func doNothing() {}

func combine(ends ...func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// widenToZone returns the target or, at times, all servers of its zone.
func (r *run) widenToZone(target *server) []*server {
	if hasChance(30) {
		return r.selectZone(target.Zone)
	}
	return []*server{target}
}

// takeDown applies action to each server, and returns the function that starts them again.
func (r *run) takeDown(servers []*server, action func(*server)) func() {
	r.logger.Info("taking servers down", "nodes", servers)
	for _, target := range servers {
		action(target)
	}
	return func() { r.startServers(servers...) }
}

func (r *run) killProcess(target *server) func() {
	return r.takeDown(r.widenToZone(target), (*server).Kill)
}

func (r *run) stopProcess(target *server) func() {
	return r.takeDown([]*server{target}, (*server).stop)
}

func (r *run) cutPower(target *server) func() { return r.reboot(r.widenToZone(target)) }

// reboot only kills the processes while an erased store may still be a voter. A rebooted store would wait for it.
func (r *run) reboot(servers []*server) func() {
	if r.hasErasedDisk {
		return r.takeDown(servers, (*server).Kill)
	}
	return r.takeDown(servers, (*server).CutPower)
}

func (r *run) pauseProcess(target *server) func() {
	if !target.IsRunning() {
		return doNothing
	}
	target.Pause(false)
	return target.Resume
}

// freezeMachine pauses the target together with its clocks. They are corrected some time after it has resumed.
func (r *run) freezeMachine(target *server) func() {
	if !target.IsRunning() || r.hasWrongClock {
		return doNothing
	}
	target.Pause(true)
	start, endClockFault := r.recorder.Now(), r.startClockFault(target)
	return func() {
		target.Resume()
		lostTime := time.Duration(r.recorder.Now() - start)
		time.Sleep(drawDuration(0, 300*time.Millisecond))
		endClockFault(lostTime)
	}
}

func (r *run) stepClock(target *server) func() {
	if r.hasWrongClock {
		return doNothing
	}
	maxOffset := pick([]time.Duration{200 * time.Millisecond, 2 * time.Second, 40 * time.Second})
	offset := drawDuration(-maxOffset, maxOffset)
	r.logger.Info("stepping a clock", "offset", offset)
	endClockFault := r.startClockFault(target)
	target.SetClockOffset(offset)
	return func() { endClockFault(offset) }
}

// startClockFault returns the function that corrects the target's clock, and tells the checkers how wrong it was.
func (r *run) startClockFault(target *server) func(offset time.Duration) {
	start := r.recorder.Now()
	r.hasWrongClock = true
	return func(offset time.Duration) {
		target.SetClockOffset(0)
		r.hasWrongClock = false
		r.recorder.Add(&history.Event{Kind: history.InjectFault, Start: start, Fault: &history.Fault{Name: "clock", Target: target.Name, ClockOffset: offset}})
	}
}

// listLinks returns the links from each source to each destination.
func listLinks(sources, destinations []*server) (links []*sandbox.Link) {
	for _, source := range sources {
		for _, destination := range destinations {
			if source != destination {
				links = append(links, source.GetLink(destination.Machine))
			}
		}
	}
	return links
}

func listLinksBetween(first, second []*server) []*sandbox.Link {
	return slices.Concat(listLinks(first, second), listLinks(second, first))
}

func cutLinks(links []*sandbox.Link) func() {
	var heals []func()
	for _, link := range links {
		heals = append(heals, link.Cut())
	}
	return combine(heals...)
}

func (r *run) isolateServer(target *server) func() { return r.isolateServers(r.widenToZone(target)) }

// isolateServers cuts servers of one zone off from the others. Callers still reach them.
func (r *run) isolateServers(isolated []*server) func() {
	r.logger.Info("isolating servers", "nodes", isolated)
	event := &history.Event{
		Kind: history.InjectFault, Start: r.recorder.Now(),
		Fault: &history.Fault{Name: "partition", Minority: listNames(isolated), HasLeases: r.servers[0].RequestsLeases()},
	}
	heal := cutLinks(listLinksBetween(isolated, r.selectOthers(isolated)))
	return func() {
		r.recorder.Add(event)
		heal()
	}
}

// isolateFromStores leaves the target its links to the gateways without a store, so a deposed leader keeps them.
func (r *run) isolateFromStores(target *server) func() {
	return cutLinks(listLinksBetween([]*server{target}, filter(r.servers, (*server).isStore)))
}

func (r *run) cutOneDirection(target *server) func() {
	sources := r.widenToZone(target)
	destinations := r.selectOthers(sources)
	if hasChance(50) {
		sources, destinations = destinations, sources
	}
	r.logger.Info("cutting links", "sources", sources, "destinations", destinations)
	return cutLinks(listLinks(sources, destinations))
}

// cutLinksToGateways lets one gateway after another miss changes, while its writes still reach the leaders.
func (r *run) cutLinksToGateways(*server) func() {
	for range 3 {
		heal := cutLinks(listLinks(filter(r.servers, (*server).isStore), []*server{pick(filter(r.servers, (*server).isGateway))}))
		time.Sleep(drawDuration(400*time.Millisecond, 700*time.Millisecond))
		heal()
		time.Sleep(drawDuration(200*time.Millisecond, 500*time.Millisecond))
	}
	return doNothing
}

// cutRandomLinks cuts some of the target's links, and a few others, each in one direction or both.
func (r *run) cutRandomLinks(target *server) func() {
	var links []*sandbox.Link
	for _, source := range r.servers {
		for _, destination := range r.selectOthers([]*server{source}) {
			if !hasChance(10) && (source != target || !hasChance(50)) {
				continue
			}
			isTwoWay := hasChance(70)
			r.logger.Info("cutting a link", "source", source, "destination", destination, "is_two_way", isTwoWay)
			if links = append(links, source.GetLink(destination.Machine)); isTwoWay {
				links = append(links, destination.GetLink(source.Machine))
			}
		}
	}
	return cutLinks(links)
}

func (r *run) listServerLinks(target *server) []*sandbox.Link {
	return listLinksBetween([]*server{target}, r.servers)
}

func (r *run) delayLinks(target *server) func() {
	links, delay := r.listServerLinks(target), drawDuration(0, pick([]time.Duration{20 * time.Millisecond, 200 * time.Millisecond}))
	if hasChance(50) {
		links = shuffle(links)[:len(links)/2]
	}
	r.logger.Info("delaying links", "delay", delay, "link_count", len(links))
	return addLatency(links, delay)
}

func addLatency(links []*sandbox.Link, delay time.Duration) (remove func()) {
	for _, link := range links {
		link.Latency += delay
	}
	return func() {
		for _, link := range links {
			link.Latency -= delay
		}
	}
}

// stallConnections lets some of the target's streams lag behind its other ones.
func (r *run) stallConnections(target *server) func() {
	maxDuration := pick([]time.Duration{100 * time.Millisecond, time.Second, 2500 * time.Millisecond})
	for _, link := range r.listServerLinks(target) {
		link.StallConnections(30, maxDuration)
	}
	return doNothing
}

func (r *run) resetConnections(target *server) func() {
	target.ResetConnections(50)
	return doNothing
}

func (r *run) slowDisk(target *server) func() {
	target.Disk.SyncLatency = drawDuration(time.Millisecond, pick([]time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond}))
	r.logger.Info("slowing a disk", "sync_latency", target.Disk.SyncLatency)
	return func() { target.Disk.SyncLatency = sandbox.DefaultSyncLatency }
}

func (r *run) delayApply(target *server) func() {
	return r.delayApplyBy(target, pick([]time.Duration{50 * time.Millisecond, time.Second, time.Minute, time.Minute}))
}

// transferToSlowStore hands a shard to a store that cannot apply the log which it inherits.
func (r *run) transferToSlowStore(target *server) func() {
	successor, shard := pick(r.selectStores(target.Zone)), rand.Uint32N(r.shardCount)
	end := r.delayApplyBy(successor, time.Minute)
	time.Sleep(drawDuration(50*time.Millisecond, 400*time.Millisecond))
	if leader := r.findLeader(shard); leader != nil {
		r.transferShardTo(shard, leader, successor)
	}
	return end
}

func (r *run) delayApplyBy(target *server, delay time.Duration) func() {
	setDelay := func(delay time.Duration) {
		r.callTestingService(target, func(ctx context.Context, service nodepb.TestingServiceClient) error {
			_, err := service.SetFaults(ctx, &nodepb.SetFaultsRequest{ApplyDelay: new(int64(delay))})
			return err
		})
	}
	r.logger.Info("delaying applies", "delay", delay)
	setDelay(delay)
	// The call could not reach a paused process, so it is repeated once all faults have ended.
	r.repairs = append(r.repairs, func() { setDelay(0) })
	return func() { setDelay(0) }
}

func (r *run) transferLeadership(*server) func() {
	r.transferShard(rand.Uint32N(r.shardCount))
	return doNothing
}

func (r *run) transferShard(shard uint32) {
	if leader := r.findLeader(shard); leader != nil {
		r.transferShardTo(shard, leader, pick(filter(r.servers, (*server).isStore)))
	}
}

func (r *run) transferShardTo(shard uint32, leader, successor *server) {
	r.callTestingService(leader, func(ctx context.Context, service nodepb.TestingServiceClient) error {
		_, err := service.TransferLeader(ctx, &nodepb.TransferLeaderRequest{Shard: shard, TargetNode: successor.Name})
		return err
	})
}

// suspendBalancing lasts on each store until it restarts.
func (r *run) suspendBalancing() {
	for _, store := range filter(r.servers, (*server).isStore) {
		r.callTestingService(store, func(ctx context.Context, service nodepb.TestingServiceClient) error {
			_, err := service.SetFaults(ctx, &nodepb.SetFaultsRequest{SuspendBalancing: new(true)})
			return err
		})
	}
}
