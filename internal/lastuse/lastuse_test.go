package lastuse

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

// fixture has one shard on three stores. A store without a service is down.
type fixture struct {
	testing.TB
	now         time.Time
	topology    *topology.Cache
	disks       map[uint64]vfs.FS
	services    map[uint64]*Service
	tracker     *Tracker
	gatewayDisk vfs.FS
	// maxRequestBytes makes a larger report time out, unless it is zero.
	maxRequestBytes int
}

type localClient struct {
	*Service
	maxRequestBytes int
}

func (c localClient) ReportUses(ctx context.Context, request *nodepb.UsesRequest, _ ...grpc.CallOption) (*nodepb.UsesResponse, error) {
	if c.maxRequestBytes > 0 && request.SizeVT() > c.maxRequestBytes {
		return nil, context.DeadlineExceeded
	}
	return c.Service.ReportUses(ctx, request)
}

func (c localClient) ReadUses(ctx context.Context, request *nodepb.UsesRequest, _ ...grpc.CallOption) (*nodepb.UsesResponse, error) {
	return c.Service.ReadUses(ctx, request)
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, now: time.Unix(1_800_000_000, 0), topology: topology.NewCache(), disks: map[uint64]vfs.FS{}, services: map[uint64]*Service{}}
	require.NoError(t, f.topology.Update(&nodepb.Topology{
		Version: 1, ShardCount: 1, Nodes: []*nodepb.Node{{Name: "gateway"}}, Shards: []*nodepb.GroupPlacement{{StoreIds: []uint64{1, 2, 3}}},
	}))
	f.gatewayDisk = vfs.NewMem()
	f.startStores(1, 2, 3)
	f.startGateway("gateway")
	return f
}

// startGateway crashes the earlier gateway, unless its session was closed.
func (f *fixture) startGateway(name string) {
	f.tracker = NewTracker(TrackerOptions{
		Name: name, StateFile: name, FS: f.gatewayDisk, Logger: slog.New(slog.DiscardHandler), Topology: f.topology, ReadTime: f.readTime,
		DialStore: func(storeID uint64) (nodepb.LastUseServiceClient, error) {
			if f.services[storeID] == nil {
				return nil, errors.New("down")
			}
			return localClient{f.services[storeID], f.maxRequestBytes}, nil
		},
	})
	f.tracker.openSession()
	f.reportUses()
}

// reportUses also waits for the calls to the minority. Those of the other stores would otherwise race with the next step.
func (f *fixture) reportUses() {
	f.tracker.reportUses(f.Context(), false)
	f.tracker.calls.Wait()
}

func (f *fixture) stopStores(storeIDs ...uint64) {
	for _, storeID := range storeIDs {
		require.NoError(f, f.services[storeID].closeTables())
		f.services[storeID] = nil
	}
}

func (f *fixture) readTime() time.Time { return f.now }

func (f *fixture) startStores(storeIDs ...uint64) {
	for _, storeID := range storeIDs {
		if f.disks[storeID] == nil {
			f.disks[storeID] = vfs.NewMem()
		}
		f.services[storeID] = NewService(ServiceOptions{FS: f.disks[storeID], Directory: "uses", Topology: f.topology, ReadTime: f.readTime, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(f, f.services[storeID].maintainTable(0, true))
	}
}

func (f *fixture) generateID(lifetime time.Duration) token.ID {
	_, id := token.Generate(0, token.ExpiryAt(f.now.Add(lifetime)))
	return id
}

func (f *fixture) useToken(id token.ID) {
	f.tracker.Record(&id, f.now.UnixNano())
	f.reportUses()
}

func (f *fixture) readUse(id token.ID) Use { return f.tracker.ReadUses(f.Context(), []token.ID{id})[0] }

func TestLastUseIsWithinTheResolution(t *testing.T) {
	f := newFixture(t)
	id, times := f.generateID(24*time.Hour), map[time.Time]bool{}
	require.Equal(t, Use{TrackedSince: f.now}, f.readUse(id))
	for range 10 * Resolution / time.Second {
		f.now = f.now.Add(time.Second)
		f.useToken(id)
		require.Less(t, f.now.Sub(f.readUse(id).LastTime), Resolution)
		times[f.readUse(id).LastTime] = true
	}
	require.LessOrEqual(t, len(times), 11)
}

func TestUseSurvivesAnOutageAndARestart(t *testing.T) {
	f := newFixture(t)
	id, expected := f.generateID(time.Hour), Use{LastTime: f.now, TrackedSince: f.now}
	f.stopStores(2, 3)
	f.useToken(id)
	require.Equal(t, Use{LastTime: f.now}, f.readUse(id))

	f.now = f.now.Add(time.Minute)
	f.startStores(2)
	f.reportUses()
	require.Empty(t, f.tracker.state.Records)
	f.stopStores(1, 2)
	f.startStores(2, 3)
	f.reportUses()
	require.Equal(t, expected, f.readUse(id))
}

func TestTrackingStartsAgainOnceAMajorityHasLostItsFiles(t *testing.T) {
	f := newFixture(t)
	id, firstStart := f.generateID(time.Hour), f.now
	f.now = f.now.Add(time.Minute)
	require.NoError(t, f.services[1].maintainTable(0, false))
	f.startStores(1)
	f.reportUses()
	require.Equal(t, firstStart, f.readUse(id).TrackedSince)
	f.disks[2] = nil
	f.startStores(2)
	require.Equal(t, f.now, f.readUse(id).TrackedSince)
}

func TestUseThatAFullDiskLostIsUnknownAfterARestart(t *testing.T) {
	f := newFixture(t)
	id, fault := f.generateID(time.Hour), &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})}
	for storeID, disk := range f.disks {
		f.disks[storeID] = errorfs.Wrap(disk, fault)
	}
	f.startStores(1, 2, 3)
	fault.On()
	f.useToken(id)
	fault.Off()
	f.stopStores(1, 2, 3)
	f.now = f.now.Add(time.Hour / 2)
	f.startStores(1, 2, 3)
	require.Equal(t, Use{TrackedSince: f.now}, f.readUse(id))
}

func TestFileStaysBoundedUnderShortLivedTokens(t *testing.T) {
	const maxRecordCount = 1 << 16
	limitMemory(t)
	f := newFixture(t)
	kept := f.generateID(1000 * time.Hour)
	f.useToken(kept)
	for range 8 {
		for range maxRecordCount / 2 {
			f.tracker.Record(new(f.generateID(time.Minute)), f.now.UnixNano())
		}
		f.reportUses()
		f.now = f.now.Add(2 * expiryMargin)
		require.NoError(t, f.services[1].maintainTable(0, true))
	}
	file, err := f.disks[1].Stat("uses/0")
	require.NoError(t, err)
	require.LessOrEqual(t, file.Size()+f.services[1].getTable(0).older.getSize(), int64(maxRecordCount*recordSize))
	f.services[2], f.services[3] = nil, nil
	f.startStores(1)
	require.False(t, f.readUse(kept).LastTime.IsZero())
}

// BenchmarkUse includes the report to three stores, without the network.
func BenchmarkUse(b *testing.B) {
	f := newFixture(b)
	ids := make([]token.ID, 1<<20)
	for index := range ids {
		ids[index] = f.generateID(time.Hour)
	}
	for index := 0; b.Loop(); index++ {
		if f.tracker.Record(&ids[index%len(ids)], f.now.UnixNano()); index%400_000 == 0 {
			f.reportUses()
		}
	}
}
