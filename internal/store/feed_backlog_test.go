package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// fixedDisk reports a constant usage.
type fixedDisk struct {
	vfs.FS
	totalBytes, freeBytes uint64
}

func (d fixedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.totalBytes, AvailBytes: d.freeBytes}, nil
}

func TestBacklogBudgetFollowsTheFreeSpace(t *testing.T) {
	for _, test := range []struct {
		disk                                 fixedDisk
		configuredBytes, usedBytes, expected int64
	}{
		{disk: fixedDisk{totalBytes: 1000 << 30, freeBytes: 9 << 30}, usedBytes: 5 << 30, expected: 12 << 30},
		{disk: fixedDisk{totalBytes: 1000 << 30, freeBytes: 900 << 30}, expected: 898 << 30},
		{disk: fixedDisk{totalBytes: 1000 << 30, freeBytes: 900 << 30}, configuredBytes: 32 << 30, expected: 32 << 30},
		{disk: fixedDisk{totalBytes: 1000 << 30, freeBytes: 1 << 30}, usedBytes: 5 << 30, expected: 4 << 30},
		{disk: fixedDisk{totalBytes: 2560 << 20, freeBytes: 2 << 30}, expected: 512 << 20},
	} {
		store := &Store{db: new(statedb.DB), options: Options{FS: test.disk, ReserveBytes: 1 << 30, MemTableBytes: DefaultMemTableBytes, BacklogBudgetBytes: test.configuredBytes}}
		disk, err := store.measureDisk()
		require.NoError(t, err)
		require.Equal(t, test.expected, store.computeBacklogBudget(test.usedBytes, disk), "%+v", test)
	}
}

// buildLayout places each shard on votersPerZone of the storesPerZone stores of each of three zones.
func buildLayout(shardCount, storesPerZone, votersPerZone int) *nodepb.Topology {
	layout := &nodepb.Topology{Version: 1}
	for index := range 3 * storesPerZone {
		layout.Nodes = append(layout.Nodes, &nodepb.Node{StoreId: uint64(index + 1), Zone: fmt.Sprint(index / storesPerZone)})
	}
	for shard := range shardCount {
		placed := new(nodepb.GroupPlacement)
		for voter := range 3 * votersPerZone {
			placed.StoreIds = append(placed.StoreIds, uint64(1+voter%3*storesPerZone+(shard*votersPerZone+voter/3)%storesPerZone))
		}
		layout.Shards = append(layout.Shards, placed)
	}
	return layout
}

func TestBacklogsAreSpreadEvenlyOverTwoZones(t *testing.T) {
	for _, test := range []struct{ shardCount, storesPerZone, votersPerZone, expectedMax int }{{3, 2, 2, 1}, {12, 1, 1, 8}, {12, 2, 2, 4}, {24, 3, 2, 6}, {96, 6, 2, 12}} {
		layout, shardCounts := buildLayout(test.shardCount, test.storesPerZone, test.votersPerZone), map[uint64]int{}
		for _, voters := range rankVoters(layout).storeIDs {
			require.NotEqual(t, layout.GetNodes()[voters[0]-1].GetZone(), layout.GetNodes()[voters[1]-1].GetZone())
			shardCounts[voters[0]]++
			shardCounts[voters[1]]++
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(shardCounts))), test.expectedMax, "%+v", test)
	}
}

// Each step lets one store adopt a later topology with another order, decide from any earlier reports of its peers, and report.
func TestSurplusDeletionsLeaveTwoZonesDespiteStaleReportsAndMoves(t *testing.T) {
	const storeCount, versionCount = 6, 4
	file, deletedCount := savedFile{shard: 0, firstSequence: 1, lastSequence: 9}, 0
	for seed := range uint64(2000) {
		random, zones := rand.New(rand.NewPCG(seed, 0)), map[uint64]string{}
		var rankings []voterRanking
		for version := range uint64(versionCount) {
			order := []uint64{1, 2, 3, 4, 5, 6}
			random.Shuffle(storeCount, func(left, right int) { order[left], order[right] = order[right], order[left] })
			rankings = append(rankings, voterRanking{&nodepb.Topology{Version: version + 1}, [][]uint64{order[:storeCount-random.IntN(2)]}})
		}
		for storeID := range uint64(storeCount) {
			zones[storeID+1] = fmt.Sprint(storeID % 3)
		}
		holders, versions, reports := maps.Clone(zones), map[uint64]int{}, map[uint64][]*nodepb.BacklogReport{}
		for range 60 {
			storeID := 1 + random.Uint64N(storeCount)
			versions[storeID] = min(versions[storeID]+random.IntN(4)/3, versionCount-1)
			peers := &peerBacklogs{ownID: storeID, ranking: rankings[versions[storeID]], zones: zones, reports: map[uint64]*nodepb.BacklogReport{}}
			for peerID := uint64(1); peerID <= storeCount; peerID++ {
				if earlier := reports[peerID]; peerID != storeID && len(earlier) > 0 {
					peers.reports[peerID] = earlier[random.IntN(len(earlier))]
				}
			}
			backlog := new(nodepb.ShardBacklog)
			if peers.buildSurplusFilter([]uint32{0})(file) && random.IntN(4) == 0 {
				delete(holders, storeID)
			} else if holders[storeID] != "" {
				backlog.SavedRuns = []*nodepb.SequenceRun{file.getRun().encode()}
			}
			reports[storeID] = append(reports[storeID], &nodepb.BacklogReport{
				TopologyVersion: peers.ranking.topology.GetVersion(), Shards: map[uint32]*nodepb.ShardBacklog{0: backlog},
			})
		}
		require.GreaterOrEqual(t, len(slices.Compact(slices.Sorted(maps.Values(holders)))), backlogZoneCount, "seed=%d", seed)
		deletedCount += storeCount - len(holders)
	}
	require.Greater(t, deletedCount, 2000)
}

func TestFullBacklogKeepsTheOldestEntriesAndReportsTheDiscard(t *testing.T) {
	t.Parallel()
	const budgetBytes = 8 << 20
	cluster := startCluster(t, func(options *Options) {
		truncateEagerly(options)
		options.ArchiveCopyCount, options.BacklogBudgetBytes = 2, budgetBytes
	})
	leader := cluster.waitForLeader(0)
	oldest := leader.createAccounts("oldest", 64)
	waitUntil(t, "the oldest entries are saved", func() bool { return leader.store.savedLog.getLastSequence(0) > oldest/2 })
	require.Empty(t, leader.store.ListDiscardingShards())

	last := leader.createAccounts("excess", 300)
	waitUntil(t, "the discard is reported", func() bool { return len(leader.store.ListDiscardingShards()) > 0 })
	require.Positive(t, leader.getStatus().DiscardedEntryCount)
	require.LessOrEqual(t, leader.store.savedLog.countBytes(), int64(budgetBytes))
	receiveHistory(t, leader.pullEntries(1), logentry.GenesisPosition(testClusterID, 0), oldest/2)

	leader.acknowledgeArchive("a", last+1000)
	waitUntil(t, "the vault has passed the discarded entries", func() bool { return len(leader.store.ListDiscardingShards()) == 0 })
}

// logDisk has totalBytes for the Raft log and the saved entries. The state takes no space on it.
type logDisk struct {
	vfs.FS
	dataDirectory string
	totalBytes    uint64
}

func (d logDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != d.dataDirectory {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	usage := vfs.DiskUsage{TotalBytes: d.totalBytes}
	for _, directory := range []string{d.PathJoin(d.dataDirectory, raftDirectoryName), d.PathJoin(d.dataDirectory, savedDirectoryName)} {
		names, _ := d.List(directory)
		for _, name := range names {
			if info, err := d.Stat(d.PathJoin(directory, name)); err == nil {
				usage.UsedBytes += uint64(info.Size())
			}
		}
	}
	usage.AvailBytes = d.totalBytes - min(usage.UsedBytes, d.totalBytes)
	return usage, nil
}

func TestPinnedLogDoesNotDisplaceABacklogThatFits(t *testing.T) {
	t.Parallel()
	// The margin leaves a budget of 32 MiB.
	const diskBytes, retainedBytes, stepBytes, pinnedStep, stepCount = 40 << 20, 2 << 20, 1 << 20, 8, 28
	cluster := startCluster(t, func(options *Options) {
		truncateEagerly(options)
		options.ArchiveCopyCount, options.Raft.RetainedLogBytes, options.Raft.SegmentSize = 2, retainedBytes, 256<<10
		if options.DataDirectory == "/data/store-0" {
			options.FS = logDisk{options.FS, options.DataDirectory, diskBytes}
		}
	})
	node, leader := cluster.nodes[0], cluster.waitForLeader(0)
	leader.write(buildCreateAccount("overwritten", nil))
	replica := node.store.getReplica(0)
	var pinnedIndex, last uint64
	pinLog := func() {
		if pinnedIndex > 0 {
			replica.raft.PinLog(pinnedIndex)
		}
	}
	hasSettled := func() bool {
		pinLog()
		disk, err := node.store.measureDisk()
		return err == nil && disk.spareBytes >= 0 && replica.committed.Load().GetPosition().GetSequence() >= last &&
			replica.retention.truncatableIndex.Load() >= replica.raft.FindRetentionIndex(retainedBytes)
	}
	for step := range stepCount {
		if step == pinnedStep {
			pinnedIndex = replica.getFirstIndex()
		}
		for range stepBytes / (128 << 10) {
			pinLog()
			last = leader.write(buildUpdateDocument("overwritten", 0, buildDocument(128<<10))).GetRevision()
		}
		waitUntil(t, "the entries beyond the retained log are saved, and the margin is free", hasSettled)
	}
	require.Empty(t, node.store.backlog.discards.listRuns())
	receiveHistory(t, node.pullEntries(1), logentry.GenesisPosition(testClusterID, 0), last)
}
