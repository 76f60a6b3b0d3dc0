package store

import (
	"maps"
	"slices"

	"github.com/tessaly/registry/internal/nodepb"
)

// maxReportedRuns bounds ShardBacklog.saved_runs.
const maxReportedRuns = 32

// peerBacklogs is what a store knows of the other stores' backlogs at one instant.
type peerBacklogs struct {
	ownID   uint64
	ranking voterRanking
	// zones and reports are keyed by store ID. reports omits the stores that have not answered or do not report.
	zones   map[uint64]string
	reports map[uint64]*nodepb.BacklogReport
}

func (s *Store) collectPeerBacklogs() *peerBacklogs {
	topology := s.options.Topology.Get()
	if s.backlog.ranking.topology != topology {
		s.backlog.ranking = rankVoters(topology)
	}
	peers := &peerBacklogs{ownID: s.id, ranking: s.backlog.ranking, zones: map[uint64]string{}, reports: map[uint64]*nodepb.BacklogReport{}}
	for _, node := range topology.GetNodes() {
		storeID := node.GetStoreId()
		if peers.zones[storeID] = node.GetZone(); storeID == 0 || storeID == s.id {
			continue
		}
		if response, _ := s.options.GetPeerReport(storeID); response.GetBacklogReport() != nil {
			peers.reports[storeID] = response.GetBacklogReport()
		}
	}
	return peers
}

// buildSurplusFilter selects the files whose entries are kept in backlogZoneCount zones by voters that precede this store. The
// first voters that have an entry therefore never delete it. Another topology has another order, so its reports do not count.
func (p *peerBacklogs) buildSurplusFilter(shards []uint32) func(savedFile) bool {
	keptRuns := map[uint32][]sequenceRun{}
	for _, shard := range shards {
		runsByStore := map[uint64][]sequenceRun{}
		for _, storeID := range p.ranking.listPredecessors(shard, p.ownID) {
			if report := p.reports[storeID]; report.GetTopologyVersion() == p.ranking.topology.GetVersion() {
				runsByStore[storeID] = listReportedRuns(report.GetShards()[shard], report.GetCanSaveLog())
			}
		}
		keptRuns[shard] = p.findRedundantRuns(runsByStore)
	}
	return func(file savedFile) bool { return file.getRun().countEntriesOutside(keptRuns[file.shard]) == 0 }
}

func listReportedRuns(backlog *nodepb.ShardBacklog, includesLog bool) (runs []sequenceRun) {
	for _, run := range backlog.GetSavedRuns() {
		runs = append(runs, decodeRun(run))
	}
	if includesLog {
		runs = append(runs, decodeRun(backlog.GetLogRun()))
	}
	return runs
}

// findRedundantRuns returns the entries that the given stores have in backlogZoneCount zones.
func (p *peerBacklogs) findRedundantRuns(runsByStore map[uint64][]sequenceRun) []sequenceRun {
	runsByZone := map[string][]sequenceRun{}
	for storeID, runs := range runsByStore {
		runsByZone[p.zones[storeID]] = append(runsByZone[p.zones[storeID]], runs...)
	}
	var zoneRuns []sequenceRun
	for _, runs := range runsByZone {
		zoneRuns = append(zoneRuns, findOverlaps(runs, 1)...)
	}
	return findOverlaps(zoneRuns, backlogZoneCount)
}

// listSecuredRuns returns the entries that this store still has, or that any stores have in backlogZoneCount zones.
func (p *peerBacklogs) listSecuredRuns(shard uint32, own *nodepb.BacklogReport) []sequenceRun {
	runsByStore := map[uint64][]sequenceRun{}
	for storeID, report := range p.reports {
		runsByStore[storeID] = listReportedRuns(report.GetShards()[shard], true)
	}
	return findOverlaps(append(p.findRedundantRuns(runsByStore), listReportedRuns(own.GetShards()[shard], true)...), 1)
}

// findRoom returns the size of a shard's further entries that backlogZoneCount zones can keep, or as many zones as have reported.
// roomBytes is keyed by store ID.
func (p *peerBacklogs) findRoom(shard uint32, roomBytes map[uint64]int64) int64 {
	roomByZone := map[string]int64{p.zones[p.ownID]: roomBytes[p.ownID]}
	for storeID, report := range p.reports {
		if report.GetShards()[shard] != nil {
			roomByZone[p.zones[storeID]] = max(roomByZone[p.zones[storeID]], roomBytes[storeID])
		}
	}
	return slices.Sorted(maps.Values(roomByZone))[max(len(roomByZone)-backlogZoneCount, 0)]
}

// ReportBacklog returns ProbeResponse.BacklogReport, which must not be modified. It performs no I/O.
func (s *Store) ReportBacklog() *nodepb.BacklogReport { return s.backlog.report.Load() }

// shareBacklog publishes the store's report, and updates what depends on the reports of all stores.
func (s *Store) shareBacklog(peers *peerBacklogs) {
	committedBytes, replicas := s.credit.committedBytes.Load(), s.listReplicas()
	own := s.buildBacklogReport(peers.ranking.topology, replicas)
	if own.GetNeedsReports() || slices.ContainsFunc(slices.Collect(maps.Values(peers.reports)), (*nodepb.BacklogReport).GetNeedsReports) {
		s.backlog.report.Store(own)
	} else {
		s.backlog.report.Store(nil)
	}
	roomBytes := map[uint64]int64{s.id: own.GetRoomBytes()}
	for storeID, report := range peers.reports {
		roomBytes[storeID] = report.GetRoomBytes()
		for _, replica := range replicas {
			if backlog := report.GetShards()[replica.shard]; backlog != nil {
				laterBytes, _ := replica.retention.sizes.countBytesAfter(backlog.GetLogRun().GetEndSequence() - 1)
				roomBytes[storeID] -= laterBytes
			}
		}
	}
	for _, replica := range replicas {
		replica.retention.fullAtBytes.Store(new(committedBytes + peers.findRoom(replica.shard, roomBytes)))
	}
	s.judgeDiscards(peers, own)
}

func (s *Store) buildBacklogReport(topology *nodepb.Topology, replicas []*replica) *nodepb.BacklogReport {
	logLimit := s.getLogLimit()
	report := &nodepb.BacklogReport{
		TopologyVersion: topology.GetVersion(), CanSaveLog: s.countBytesAbove(surplusPercent) <= 0, Shards: map[uint32]*nodepb.ShardBacklog{},
	}
	// Entries that one copy has yield their space to those that none has.
	var savedBytes, logBytes int64
	for _, shard := range s.savedLog.listShards() {
		savedBytes += s.savedLog.countBytesAfter(shard, s.archive.findArchivedSequence(shard, 1))
	}
	for _, replica := range replicas {
		if !replica.canServe() {
			continue
		}
		// In this order, an entry that moves meanwhile is in one of the two.
		first, err := replica.findFirstSequence()
		if err != nil {
			continue // The feed reports the error.
		}
		backlog := &nodepb.ShardBacklog{LogRun: sequenceRun{first, replica.committed.Load().GetPosition().GetSequence() + 1}.encode()}
		for _, run := range s.savedLog.listRuns(replica.shard, maxReportedRuns) {
			backlog.SavedRuns = append(backlog.SavedRuns, run.encode())
		}
		report.Shards[replica.shard] = backlog
		logBytes += replica.countBytesAfter(max(first-1, replica.retention.savedSequence.Load(), s.archive.findArchivedSequence(replica.shard, 1)))
	}
	if savedBytes > 0 {
		logBytes = max(logBytes, logLimit)
	}
	report.RoomBytes = max(s.backlogBudgetBytes.Load(), logLimit) - savedBytes - min(logBytes, max(s.host.Status().LogBytes, logLimit))
	report.NeedsReports = s.savedLog.countBytes() > 0 || logBytes > logLimit/2 || len(s.backlog.discards.listRuns()) > 0
	return report
}

// countBacklogRoom returns the size of further entries that the shard's voters can keep for the vault. It performs no I/O.
func (r *replica) countBacklogRoom() int64 {
	fullAtBytes := r.retention.fullAtBytes.Load()
	if fullAtBytes == nil {
		return unlimitedBytes
	}
	return max(*fullAtBytes-r.store.credit.committedBytes.Load(), 0)
}
