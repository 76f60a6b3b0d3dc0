package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/nodepb"
)

// A store that has just started knows no other voter's disk, and may not know the placement either.
func TestFloodIsLimitedBeforeAMajorityHasReportedItsDisk(t *testing.T) {
	t.Parallel()
	const freeBytes = 1 << 30
	node := startCluster(t, func(options *Options) {
		options.FS = fixedDisk{FS: options.FS, totalBytes: freeBytes, freeBytes: freeBytes}
	}).waitForLeader(0)
	store := node.store
	store.admittedBytes.Add(freeBytes)
	defer store.admittedBytes.Add(-freeBytes)
	waitUntil(t, "the disk is measured", func() bool { return store.ReportDisk() != nil })
	isRefused := func() bool { return store.checkDiskCredit(0, DiskUseNoReserve, 0) != nil }
	waitUntil(t, "a replica without a placement is limited", isRefused)

	next := proto.CloneOf(store.options.Topology.Get())
	next.Version, next.Shards = next.Version+1, []*nodepb.GroupPlacement{{StoreIds: []uint64{node.id, 1 << 40, 1 << 41}}}
	require.NoError(t, store.options.Topology.Update(next))
	waitUntil(t, "the replica has limits", func() bool { return store.getReplica(0).retention.creditLimits.Load() != nil })
	require.True(t, isRefused(), "no majority has reported")
	require.NoError(t, store.checkDiskCredit(0, DiskUseNoReserve, freeBytes))
}

func TestExhaustedDiskDefersACatchUpOnlyBriefly(t *testing.T) {
	t.Parallel()
	options := (&testNode{cluster: &testCluster{t: t}, name: "store-0", fs: vfs.NewMem()}).buildOptions()
	options.Metrics, options.ReserveBytes = nil, 48<<20
	store, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for _, freeBytes := range []int64{options.ReserveBytes, 0} {
		store.unreservedBytes.Store(freeBytes)
		store.updateLogLimit(0)
	}
	require.Positive(t, store.fullDisk.deferralEnd.Load())
	waitUntil(t, "the deferral has ended", func() bool {
		store.updateLogLimit(0)
		return store.isDiskExhausted() && !store.deferCatchUp()
	})
}

func TestStoreStartsAtTheFloorOfItsDisk(t *testing.T) {
	t.Parallel()
	const reserveBytes = 48 << 20
	options := (&testNode{cluster: &testCluster{t: t}, name: "store-0", fs: vfs.NewMem()}).buildOptions()
	options.Metrics, options.ReserveBytes = nil, reserveBytes
	options.FS = fixedDisk{FS: options.FS, totalBytes: 1 << 30, freeBytes: uint64(computeFullDiskBytes(reserveBytes) / 2)}
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}
