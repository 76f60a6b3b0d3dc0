// Package feedtest is a mock of the stores' side of the vault feed.
package feedtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/vault/history/historytest"
)

const (
	pollInterval    = 5 * time.Millisecond
	maxBatchEntries = 256
	// keepaliveInterval is the time between empty batches. They stand for the entries of an idle shard, without which
	// a vault raises an alarm.
	keepaliveInterval = 250 * time.Millisecond
)

// Cluster is one mock store per zone, named after it, each with a replica of every shard. Its cluster ID is
// historytest.ClusterID. It is safe for concurrent use.
type Cluster struct {
	// Addresses maps store names to node addresses.
	Addresses map[string]string

	mutex sync.Mutex
	logs  []*historytest.Log
	// truncated holds the last sequence that each replica has discarded.
	truncated map[replica]uint64
	// holes has, by store name, the sequences of shard 0 that it lacks above those.
	holes map[string]func(sequence uint64) bool
	// recovery is the row of the last StartEpoch.
	recovery        *logentry.RecoveryRow
	areImagesPaused bool
	isCut           func(store, copyName string) bool
	forgedRows      map[string][]*logentry.Row
	afterImage      func(*historytest.Log)
	acknowledged    map[acknowledgement]uint64
	// reportedShardCounts overrides what a store describes, by its name.
	reportedShardCounts map[string]uint32
	epochs              map[uint32]uint64
}

type replica struct {
	store string
	shard uint32
}

type acknowledgement struct {
	store, copyName string
	shard           uint32
}

// NewCluster returns a cluster of empty shards without stores.
func NewCluster(shardCount uint32) *Cluster {
	cluster := &Cluster{
		Addresses: map[string]string{}, truncated: map[replica]uint64{}, acknowledged: map[acknowledgement]uint64{}, reportedShardCounts: map[string]uint32{},
		epochs: map[uint32]uint64{}, holes: map[string]func(uint64) bool{}, recovery: new(logentry.RecoveryRow),
	}
	for shard := range shardCount {
		cluster.logs = append(cluster.logs, historytest.NewLog(shard))
	}
	return cluster
}

// Serve runs the store that credentials name on listener until the test ends. Addresses must be complete.
func (c *Cluster) Serve(t testing.TB, credentials *pki.Credentials, listener net.Listener) {
	server := transport.NewNodeServer(credentials)
	nodepb.RegisterFeedServiceServer(server, &store{cluster: c, credentials: credentials})
	done := make(chan error, 1)
	go func() { done <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		if err := <-done; !errors.Is(err, grpc.ErrServerStopped) {
			require.NoError(t, err)
		}
	})
}

// UseLog runs use with exclusive access to a shard's log.
func (c *Cluster) UseLog(shard uint32, use func(*historytest.Log)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	use(c.logs[shard])
}

// SetEpoch makes every store describe a shard as recovered in epoch.
func (c *Cluster) SetEpoch(shard uint32, epoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.epochs[shard] = epoch
}

// Truncate makes every store discard the entries that a shard has so far.
func (c *Cluster) Truncate(shard uint32) {
	for name := range c.Addresses {
		c.TruncateStore(name, shard)
	}
}

// TruncateStore is Truncate for one store.
func (c *Cluster) TruncateStore(name string, shard uint32) {
	c.UseLog(shard, func(log *historytest.Log) { c.truncated[replica{name, shard}] = log.GetHead().GetSequence() })
}

// SetHoles makes one store lack the entries of shard 0 that isMissing selects.
func (c *Cluster) SetHoles(store string, isMissing func(sequence uint64) bool) {
	c.UseLog(0, func(*historytest.Log) { c.holes[store] = isMissing })
}

// PauseImages makes the stores hold back the second half of each image while isPaused.
func (c *Cluster) PauseImages(isPaused bool) {
	c.UseLog(0, func(*historytest.Log) { c.areImagesPaused = isPaused })
}

// StartEpoch recovers shard 0 from its head, as a real store does. The epoch starts at the next sequence, which has no entry.
func (c *Cluster) StartEpoch(start time.Time) {
	c.UseLog(0, func(log *historytest.Log) {
		head := log.GetHead()
		c.recovery = &logentry.RecoveryRow{
			Epoch: uint64(start.UnixMicro()), StartSequence: head.GetSequence() + 1, StartTime: start.UnixNano(),
			SourceEnd: &logentry.HistoryEnd{Position: head, CommittedSequence: head.GetSequence(), CommittedTime: head.GetCommitTime()},
		}
		value, _ := c.recovery.MarshalVT() // The generated encoder has no failure case.
		log.Add(&logentry.Entry{Mutations: []*logentry.Mutation{{Key: logentry.SingletonKey(logentry.KindRecovery), Value: value}}})
		log.Positions[c.recovery.GetStartSequence()], c.epochs[0] = logentry.ComputeEpochStart(c.recovery), c.recovery.GetEpoch()
	})
}

// ForgeImageRows makes one store add rows to its images.
func (c *Cluster) ForgeImageRows(store string, rows ...*logentry.Row) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forgedRows = map[string][]*logentry.Row{store: rows}
}

// SetAfterImage makes each store pass the shard's log to use once it has read an image.
func (c *Cluster) SetAfterImage(use func(*historytest.Log)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.afterImage = use
}

// SetCut makes a store fail the calls of a vault copy while isCut says so. Nil heals.
func (c *Cluster) SetCut(isCut func(store, copyName string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut = isCut
}

// GetAcknowledged returns the last sequence that a copy acknowledged to a store.
func (c *Cluster) GetAcknowledged(store, copyName string, shard uint32) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.acknowledged[acknowledgement{store, copyName, shard}]
}

// ClearAcknowledgements makes the stores forget every acknowledgement, as a restart does.
func (c *Cluster) ClearAcknowledgements() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.acknowledged)
}

// SetReportedShardCount makes a store describe the cluster as having shardCount shards.
func (c *Cluster) SetReportedShardCount(store string, shardCount uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportedShardCounts[store] = shardCount
}

type store struct {
	nodepb.UnimplementedFeedServiceServer
	cluster     *Cluster
	credentials *pki.Credentials
}

// serve runs handle under the cluster's mutex, unless the caller is cut off.
func (s *store) serve(ctx context.Context, handle func(copyName string) error) error {
	caller, err := s.credentials.IdentifyCaller(ctx)
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	if err != nil || ctx.Err() != nil || s.cluster.isCut != nil && s.cluster.isCut(s.credentials.Identity().Name, caller.Copy) {
		return status.Error(codes.Unavailable, "the link is cut")
	}
	return handle(caller.Copy)
}

// getFirstSequence requires the cluster's mutex.
func (s *store) getFirstSequence(shard uint32) uint64 {
	return s.cluster.truncated[replica{s.credentials.Identity().Name, shard}] + 1
}

// lacksEntry requires the cluster's mutex.
func (s *store) lacksEntry(shard uint32, sequence uint64) bool {
	isMissing := s.cluster.holes[s.credentials.Identity().Name]
	return sequence < s.getFirstSequence(shard) || shard == 0 && (sequence == s.cluster.recovery.GetStartSequence() || isMissing != nil && isMissing(sequence))
}

// findStreamStart requires the cluster's mutex.
func (s *store) findStreamStart(request *nodepb.PullEntriesRequest) uint64 {
	shard, first := request.GetShard(), request.GetFirstSequence()
	if start := request.GetRequiredSequence(); start != 0 {
		for start > first && !s.lacksEntry(shard, start) && !s.lacksEntry(shard, start-1) {
			start--
		}
		return max(start, first)
	}
	for request.GetSkipsMissingEntries() && s.lacksEntry(shard, first) {
		first++
	}
	return first
}

func (s *store) DescribeFeed(ctx context.Context, _ *nodepb.DescribeFeedRequest) (*nodepb.DescribeFeedResponse, error) {
	response := &nodepb.DescribeFeedResponse{ClusterId: historytest.ClusterID, ShardCount: uint32(len(s.cluster.logs))}
	return response, s.serve(ctx, func(string) error {
		response.ShardCount = cmp.Or(s.cluster.reportedShardCounts[s.credentials.Identity().Name], response.GetShardCount())
		for name, address := range s.cluster.Addresses {
			response.Stores = append(response.Stores, &nodepb.FeedStore{Name: name, Zone: name, NodeAddress: address})
		}
		for shard, log := range s.cluster.logs {
			response.ShardEpochs = append(response.ShardEpochs, s.cluster.epochs[uint32(shard)])
			response.Replicas = append(response.Replicas, &nodepb.FeedReplica{Shard: uint32(shard), FirstSequence: s.getFirstSequence(uint32(shard)), Applied: log.GetHead()})
		}
		return nil
	})
}

func (s *store) PullEntries(request *nodepb.PullEntriesRequest, stream grpc.ServerStreamingServer[nodepb.EntryBatch]) error {
	for next, sendTime := uint64(0), time.Now(); ; {
		var entries [][]byte
		err := s.serve(stream.Context(), func(string) error {
			if next == 0 {
				next = s.findStreamStart(request)
			}
			if s.lacksEntry(request.GetShard(), next) {
				return status.Errorf(codes.OutOfRange, "sequence=%d is truncated", next)
			}
			all := s.cluster.logs[request.GetShard()].Entries
			for sequence := next; sequence <= uint64(len(all)) && len(entries) < maxBatchEntries && !s.lacksEntry(request.GetShard(), sequence); sequence++ {
				entries = append(entries, all[sequence-1])
			}
			return nil
		})
		if next += uint64(len(entries)); len(entries) > 0 || err == nil && time.Since(sendTime) >= keepaliveInterval {
			err, sendTime = stream.Send(&nodepb.EntryBatch{Entries: entries}), time.Now()
		} else if err == nil {
			time.Sleep(pollInterval)
		}
		if err != nil {
			return err
		}
	}
}

func (s *store) ReadImage(request *nodepb.SnapshotRequest, stream grpc.ServerStreamingServer[nodepb.SnapshotChunk]) error {
	var position *logentry.Position
	var rows []*logentry.Row
	err := s.serve(stream.Context(), func(string) error {
		position = s.cluster.logs[request.GetShard()].GetHead()
		rows = s.cluster.logs[request.GetShard()].ComputeRows(position.GetSequence())
		rows = append(rows, s.cluster.forgedRows[s.credentials.Identity().Name]...)
		slices.SortFunc(rows, func(left, right *logentry.Row) int { return bytes.Compare(left.GetKey(), right.GetKey()) })
		if s.cluster.afterImage != nil {
			s.cluster.afterImage(s.cluster.logs[request.GetShard()])
		}
		return nil
	})
	if err == nil {
		err = stream.Send(&nodepb.SnapshotChunk{Position: position, Rows: rows[:len(rows)/2]})
	}
	for isPaused := true; isPaused && err == nil; time.Sleep(pollInterval) {
		err = s.serve(stream.Context(), func(string) error {
			isPaused = s.cluster.areImagesPaused
			return nil
		})
	}
	if err == nil {
		err = stream.Send(&nodepb.SnapshotChunk{Rows: rows[len(rows)/2:]})
	}
	return err
}

func (s *store) AcknowledgeArchive(ctx context.Context, request *nodepb.AcknowledgeArchiveRequest) (*nodepb.AcknowledgeArchiveResponse, error) {
	return &nodepb.AcknowledgeArchiveResponse{}, s.serve(ctx, func(copyName string) error {
		for shard, sequence := range request.GetSequences() {
			s.cluster.acknowledged[acknowledgement{s.credentials.Identity().Name, copyName, shard}] = sequence
		}
		return nil
	})
}

// ReadRecovery returns an empty row before StartEpoch, so the vault takes the first state of an epoch from the stores' images.
func (s *store) ReadRecovery(ctx context.Context, request *nodepb.ReadRecoveryRequest) (*logentry.RecoveryRow, error) {
	row := new(logentry.RecoveryRow)
	err := s.serve(ctx, func(string) error {
		if request.GetShard() == 0 {
			row = s.cluster.recovery
		}
		return nil
	})
	return row, err
}

func (s *store) ReadLineage(ctx context.Context, request *nodepb.SnapshotRequest) (*nodepb.SnapshotChunk, error) {
	chunk := new(nodepb.SnapshotChunk)
	return chunk, s.serve(ctx, func(string) error {
		log := s.cluster.logs[request.GetShard()]
		chunk.Position = log.GetHead()
		chunk.Rows = slices.DeleteFunc(log.ComputeRows(chunk.GetPosition().GetSequence()), func(row *logentry.Row) bool {
			return !slices.Contains(logentry.LineageKinds, logentry.KindOf(row.GetKey()))
		})
		return nil
	})
}
