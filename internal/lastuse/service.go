package lastuse

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/topology"
)

const (
	maintenanceInterval = 30 * time.Second
	// expiryMargin keeps a token's use for about as long as its record stays after its expiry.
	expiryMargin = time.Hour
)

// ServiceOptions configure a store's Service.
type ServiceOptions struct {
	FS vfs.FS
	// Directory gets the files of each shard.
	Directory string
	StoreID   uint64
	Topology  *topology.Cache
	// ReadTime returns an upper bound of the time.
	ReadTime func() time.Time
	Logger   *slog.Logger
}

// Service implements nodepb.LastUseService for the shards of which a store has a replica.
type Service struct {
	nodepb.UnimplementedLastUseServiceServer
	options ServiceOptions
	// tables holds a *table by shard.
	tables sync.Map
}

// NewService returns a service that tracks no shard until Run.
func NewService(options ServiceOptions) *Service { return &Service{options: options} }

// Run opens, rewrites and removes the tables until ctx ends.
func (s *Service) Run(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		current, changed := s.options.Topology.Watch()
		var err error
		for shard := 0; shard < len(current.GetShards()) && ctx.Err() == nil; shard++ {
			err = errors.Join(err, s.maintainTable(uint32(shard), slices.Contains(current.GetShards()[shard].GetStoreIds(), s.options.StoreID)))
		}
		if err != nil {
			s.options.Logger.Warn("last uses cannot be saved, and become unknown once they exceed their memory", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-ticker.C:
		}
	}
	if err := s.closeTables(); err != nil {
		s.options.Logger.Warn("this store will not vouch for the last uses from before its next start", "error", err)
	}
}

func (s *Service) closeTables() (err error) {
	for _, opened := range s.tables.Range {
		err = errors.Join(err, opened.(*table).close())
	}
	return err
}

func (s *Service) maintainTable(shard uint32, hasReplica bool) error {
	fileSystem, now := s.options.FS, s.options.ReadTime()
	path, opened := fileSystem.PathJoin(s.options.Directory, strconv.Itoa(int(shard))), s.getTable(shard)
	if !hasReplica {
		// If the replica returned, its table would lack the uses in between.
		if s.tables.Delete(shard); opened != nil {
			_ = opened.close() // Its files are removed.
		}
		_, _ = fileSystem.Remove(path+stateFileSuffix), fileSystem.RemoveAll(path+runDirectorySuffix) // They are void without the file.
		if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	var err error
	if opened == nil {
		opened, err = openTable(fileSystem, path, int(s.options.Topology.Get().GetShardCount()), s.options.ReadTime), fileSystem.MkdirAll(s.options.Directory, 0o700)
		s.tables.Store(shard, opened)
	}
	opened.mutex.Lock()
	opened.coverage.dropFormerGateways(func(name string) bool {
		_, isMember := s.options.Topology.NodeByName(name)
		return isMember
	}, now.UnixNano())
	opened.mutex.Unlock()
	return errors.Join(err, opened.maintain(uint32(now.Add(-expiryMargin).Unix())))
}

func (s *Service) getTable(shard uint32) *table {
	opened, _ := s.tables.Load(shard)
	found, _ := opened.(*table)
	return found
}

// ReportUses implements nodepb.LastUseServiceServer.
func (s *Service) ReportUses(_ context.Context, request *nodepb.UsesRequest) (*nodepb.UsesResponse, error) {
	return s.visitTables(request, func(opened *table, shard uint32, now int64) []uint32 {
		opened.addRecordsLocked(request.Records[shard])
		opened.coverage.recordReport(request.Gateway, request.Reporters[shard], now)
		return nil
	})
}

// ReadUses implements nodepb.LastUseServiceServer.
func (s *Service) ReadUses(_ context.Context, request *nodepb.UsesRequest) (*nodepb.UsesResponse, error) {
	return s.visitTables(request, func(opened *table, shard uint32, _ int64) []uint32 {
		return opened.readUseTimesLocked(request.Records[shard])
	})
}

// visitTables calls visit under the lock of each of the request's tables that is open.
func (s *Service) visitTables(request *nodepb.UsesRequest, visit func(opened *table, shard uint32, now int64) []uint32) (*nodepb.UsesResponse, error) {
	response, now := &nodepb.UsesResponse{Shards: map[uint32]*nodepb.ShardUses{}}, s.options.ReadTime().UnixNano()
	for shard, records := range request.GetRecords() {
		if len(records)%recordSize != 0 {
			return nil, status.Errorf(codes.InvalidArgument, "shard=%d has records of size=%d, expected a multiple of %d", shard, len(records), recordSize)
		}
		opened := s.getTable(shard)
		if opened == nil {
			continue
		}
		opened.mutex.Lock()
		if !opened.isClosed {
			useTimes := visit(opened, shard, now)
			// An epoch is the time of its recovery, which may have continued from older disks.
			opened.coverage.recordLoss(time.UnixMicro(int64(s.options.Topology.GetShardEpoch(shard))).UnixNano())
			opened.coverage.recordReplicaCount(countReplicas(s.options.Topology.Get(), shard), now)
			startTime := opened.coverage.getStartTime(now)
			response.Shards[shard] = &nodepb.ShardUses{StartTime: startTime, StartSecond: uint32(time.Unix(0, startTime).Unix() + 1), UseTimes: useTimes}
		}
		opened.mutex.Unlock()
	}
	return response, nil
}
