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
	// startMargin dates a new table back, because gateways keep their uses until a majority of the replicas has taken them.
	startMargin = 10 * time.Second
	// expiryMargin keeps a token's use for about as long as its record stays after its expiry.
	expiryMargin = time.Hour
)

// ServiceOptions configure a store's Service.
type ServiceOptions struct {
	FS vfs.FS
	// Directory gets one file for each shard.
	Directory string
	StoreID   uint64
	Topology  *topology.Cache
	ReadTime  func() time.Time
	Logger    *slog.Logger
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
			s.options.Logger.Warn("last uses are kept only in memory", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-ticker.C:
		}
	}
	for _, opened := range s.tables.Range {
		opened.(*table).closeFile()
	}
}

func (s *Service) maintainTable(shard uint32, hasReplica bool) error {
	fileSystem, now := s.options.FS, s.options.ReadTime()
	path, opened := fileSystem.PathJoin(s.options.Directory, strconv.Itoa(int(shard))), s.getTable(shard)
	if !hasReplica {
		// If the replica returned, its table would lack the uses in between.
		if s.tables.Delete(shard); opened != nil {
			opened.closeFile()
		}
		if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	var err error
	if opened == nil {
		opened, err = openTable(fileSystem, path, uint32(now.Add(-startMargin).Unix())), fileSystem.MkdirAll(s.options.Directory, 0o700)
		s.tables.Store(shard, opened)
	}
	return errors.Join(err, opened.rewriteIfDue(uint32(now.Add(-expiryMargin).Unix())))
}

func (s *Service) getTable(shard uint32) *table {
	opened, _ := s.tables.Load(shard)
	found, _ := opened.(*table)
	return found
}

// ReportUses implements nodepb.LastUseServiceServer.
func (s *Service) ReportUses(_ context.Context, request *nodepb.UsesRequest) (*nodepb.UsesResponse, error) {
	return s.visitTables(request, func(opened *table, records []byte) []uint32 {
		opened.addRecords(records)
		return nil
	})
}

// ReadUses implements nodepb.LastUseServiceServer.
func (s *Service) ReadUses(_ context.Context, request *nodepb.UsesRequest) (*nodepb.UsesResponse, error) {
	return s.visitTables(request, (*table).readUseTimes)
}

func (s *Service) visitTables(request *nodepb.UsesRequest, visit func(*table, []byte) []uint32) (*nodepb.UsesResponse, error) {
	response := &nodepb.UsesResponse{Shards: map[uint32]*nodepb.ShardUses{}}
	for shard, records := range request.GetRecords() {
		if len(records)%recordSize != 0 {
			return nil, status.Errorf(codes.InvalidArgument, "shard=%d has records of size=%d, expected a multiple of %d", shard, len(records), recordSize)
		} else if opened := s.getTable(shard); opened != nil {
			response.Shards[shard] = &nodepb.ShardUses{StartTime: opened.startTime, UseTimes: visit(opened, records)}
		}
	}
	return response, nil
}
