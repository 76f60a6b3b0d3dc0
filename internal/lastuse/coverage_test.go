package lastuse

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

func (f *fixture) recordUse(id token.ID) { f.tracker.Record(&id, f.now.UnixNano()) }

func (f *fixture) recordOtherUses(count int) {
	for range count {
		f.recordUse(f.generateID(time.Hour))
	}
}

func (f *fixture) placeReplicas(storeIDs ...uint64) {
	next := proto.CloneOf(f.topology.Get())
	next.Version, next.Shards[0].StoreIds = next.Version+1, storeIDs
	require.NoError(f, f.topology.Update(next))
}

func (f *fixture) advanceTime(duration time.Duration) { f.now = f.now.Add(duration) }

func TestLostUseIsUnknown(t *testing.T) {
	for name, loseUse := range map[string]func(f *fixture, id token.ID){
		"full backlog": func(f *fixture, id token.ID) {
			f.maxRequestBytes = 1
			f.startGateway("other")
			f.recordOtherUses(maxPendingBytes / recordSize)
			f.reportUses()
			f.useToken(id)
			f.tracker.closeSession(f.Context())
			f.maxRequestBytes = 0
			f.startGateway("other")
		},
		"full buffer": func(f *fixture, id token.ID) {
			other := f.generateID(time.Hour)
			for range maxStripeLength {
				f.tracker.RecordAt(&Cursor{remainingCount: 1}, &other, f.now.UnixNano())
			}
			f.tracker.RecordAt(&Cursor{remainingCount: 1}, &id, f.now.UnixNano())
			f.advanceTime(time.Second)
		},
		"crash of the gateway": func(f *fixture, id token.ID) {
			f.recordUse(id)
			f.advanceTime(time.Second)
			f.startGateway("gateway")
		},
		"silent gateway": func(f *fixture, id token.ID) {
			f.recordUse(id)
			f.advanceTime(maxReportAge)
			f.startGateway("other")
		},
		"gateway that never returns": func(f *fixture, id token.ID) {
			f.tracker.closeSession(f.Context())
			f.startGateway("former")
			f.recordUse(id)
			f.advanceTime(2 * formerGatewayTimeout)
			for _, service := range f.services {
				require.NoError(f, service.maintainTable(0, true))
				require.Empty(f, service.getTable(0).coverage.reporters)
			}
			f.startGateway("gateway")
		},
		"power loss of the stores": func(f *fixture, id token.ID) {
			f.stopStores(1, 2, 3)
			for storeID := range f.disks {
				f.disks[storeID] = vfs.NewCrashableMem()
			}
			f.now = f.now.Add(-time.Minute)
			f.startStores(1, 2, 3)
			f.advanceTime(time.Minute)
			f.useToken(id)
			for storeID, disk := range f.disks {
				f.disks[storeID] = disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
			}
			f.advanceTime(time.Second)
			f.startStores(1, 2, 3)
		},
		"recovery": func(f *fixture, _ token.ID) {
			f.advanceTime(time.Second)
			next := proto.CloneOf(f.topology.Get())
			next.Version, next.Shards[0].Epoch = 2, uint64(f.now.UnixMicro())
			require.NoError(f, f.topology.Update(next))
		},
		"fewer replicas": func(f *fixture, id token.ID) {
			f.placeReplicas(1, 2, 3, 4, 5, 6)
			f.now = f.now.Add(-time.Second)
			f.startStores(4, 5, 6)
			f.advanceTime(time.Second)
			f.reportUses()
			f.stopStores(2, 3)
			f.useToken(id)
			f.advanceTime(time.Second)
			f.placeReplicas(1, 2, 3)
			f.startStores(2, 3)
			f.stopStores(1)
		},
		"new disks just after the use": func(f *fixture, id token.ID) {
			f.useToken(id)
			f.advanceTime(time.Millisecond)
			clear(f.disks)
			f.startStores(1, 2, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.advanceTime(time.Second)
			id, useTime := f.generateID(time.Hour), f.now
			if name == "full backlog" {
				f.tracker.closeSession(f.Context())
				f.advanceTime(time.Second)
			}
			loseUse(f, id)
			f.reportUses()
			actual := f.readUse(id)
			require.Zero(t, actual.LastTime, "the scenario must lose the use")
			require.True(t, actual.TrackedSince.After(useTime), "tracked_since=%s, use_time=%s", actual.TrackedSince, useTime)
		})
	}
}

func TestOrderlyStopsKeepTheTrackingAndEveryUse(t *testing.T) {
	f := newFixture(t)
	startTime := f.now
	for _, stoppedIDs := range [][]uint64{{1}, {2}, {3}, {1, 2, 3}} {
		f.advanceTime(time.Hour)
		id, useTime := f.generateID(24*time.Hour), f.now
		f.recordUse(id)
		f.stopStores(stoppedIDs...)
		f.tracker.closeSession(t.Context())
		f.advanceTime(time.Hour)
		f.startStores(stoppedIDs...)
		f.startGateway("gateway")
		require.Equal(t, Use{LastTime: useTime, TrackedSince: startTime}, f.readUse(id), "stopped_ids=%v", stoppedIDs)
	}
}

// A store that is down when a gateway stops takes that gateway's next session for the sign of a crash.
func TestRestartsOfGatewaysWithEmptyDisksKeepTheTracking(t *testing.T) {
	f := newFixture(t)
	expected := f.now
	for _, storeID := range []uint64{1, 2} {
		f.advanceTime(time.Second)
		f.stopStores(storeID)
		f.tracker.closeSession(t.Context())
		f.startStores(storeID)
		f.gatewayDisk = vfs.NewMem()
		f.startGateway("gateway")
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, f.readUse(f.generateID(time.Hour)).TrackedSince) })
}

func TestReportDuringAStopKeepsTheFile(t *testing.T) {
	f := newFixture(t)
	id := f.generateID(time.Hour)
	expected := Use{LastTime: f.now, TrackedSince: f.now}
	f.useToken(id)
	for _, service := range f.services {
		require.NoError(t, service.closeTables())
	}
	f.useToken(f.generateID(time.Hour))
	f.advanceTime(time.Second)
	f.startStores(1, 2, 3)
	require.Equal(t, expected, f.readUse(id))
}

func TestBacklogDrainsOverASlowLink(t *testing.T) {
	f := newFixture(t)
	f.maxRequestBytes = 1 << 20
	f.startGateway("other")
	f.recordOtherUses(2 * f.maxRequestBytes / recordSize)
	id := f.generateID(time.Hour)
	f.useToken(id)
	require.Equal(t, Use{LastTime: f.now, TrackedSince: f.now}, f.readUse(id))
}

func TestUseHasItsOwnTimeAndNotThatOfItsReport(t *testing.T) {
	f := newFixture(t)
	id, expected := f.generateID(time.Hour), f.now
	f.recordUse(id)
	f.advanceTime(reportInterval)
	f.reportUses()
	require.Equal(t, expected, f.readUse(id).LastTime)
}

func TestFileOfVersion1KeepsItsStartAndItsUses(t *testing.T) {
	f := newFixture(t)
	id, expected := f.generateID(time.Hour), Use{LastTime: f.now.Add(-time.Hour), TrackedSince: f.now.Add(-24 * time.Hour)}
	for _, disk := range f.disks {
		file, err := disk.Create("uses/0", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		header := binary.BigEndian.AppendUint32([]byte("tessaly-use1"), uint32(expected.TrackedSince.Unix()))
		_, err = file.Write(newRecord(&id, uint32(expected.LastTime.Unix())).appendTo(header))
		require.NoError(t, err)
	}
	for range 2 {
		f.startStores(1, 2, 3)
		require.Equal(t, expected, f.readUse(id))
		f.stopStores(1, 2, 3)
	}
}

func TestStoreOfFormatLevel5CountsWithItsStartSecond(t *testing.T) {
	require.Equal(t, time.Unix(7, 0), findTrackingStart([]*nodepb.ShardUses{{StartSecond: 7}, {StartSecond: 3, StartTime: 2e9}}, 2))
}

func TestOneBusyTokenFillsNoBuffer(t *testing.T) {
	tracker, cursor, id := NewTracker(TrackerOptions{}), new(Cursor), token.ID{}
	for range 2 * maxStripeLength {
		tracker.RecordAt(cursor, &id, 1)
	}
	for index := range tracker.stripes {
		require.False(t, tracker.stripes[index].hasDropped, "index=%d", index)
	}
}
