package store

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
	"github.com/tessaly/registry/internal/token"
)

// pullInterval is how often a feed that has caught up looks for new entries. Polling batches them, and
// keeps the vault off the commit path.
const pullInterval = 20 * time.Millisecond

// feedService serves the vault. feed.proto states the contract of each method.
type feedService struct {
	nodepb.UnimplementedFeedServiceServer
	store *Store
}

func (s *feedService) DescribeFeed(context.Context, *nodepb.DescribeFeedRequest) (*nodepb.DescribeFeedResponse, error) {
	topology := s.store.options.Topology.Get()
	if topology == nil {
		return nil, status.Error(codes.Unavailable, "store has no topology yet")
	}
	response := &nodepb.DescribeFeedResponse{ClusterId: s.store.options.ClusterID, ShardCount: topology.GetShardCount()}
	for _, node := range topology.GetNodes() {
		if node.GetStoreId() != 0 {
			response.Stores = append(response.Stores, &nodepb.FeedStore{Name: node.GetName(), Zone: node.GetZone(), NodeAddress: node.GetNodeAddress()})
		}
	}
	for _, replica := range s.store.listReplicas() {
		if !replica.canServe() {
			if !replica.raft.IsVerified() && !replica.raft.IsRetired() {
				response.UnverifiedShards = append(response.UnverifiedShards, replica.shard)
			}
			continue
		}
		firstSequence, err := replica.findFirstSequence()
		if err != nil {
			return nil, convertReadError(err)
		}
		if files := s.store.savedLog.listFiles(replica.shard); len(files) > 0 {
			firstSequence = min(firstSequence, files[0].firstSequence)
		}
		response.Replicas = append(response.Replicas, &nodepb.FeedReplica{
			Shard:         replica.shard,
			Leading:       replica.leader.Load() != nil,
			FirstSequence: firstSequence,
			Applied:       replica.committed.Load().GetPosition(),
		})
	}
	return response, nil
}

func (s *feedService) PullEntries(request *nodepb.PullEntriesRequest, stream nodepb.FeedService_PullEntriesServer) error {
	if request.GetFirstSequence() == 0 {
		return status.Error(codes.InvalidArgument, "first_sequence=0, expected at least 1")
	}
	replica, err := s.store.findReplica(request.GetShard())
	if err != nil {
		return err
	}
	cursor := &logCursor{replica: replica, sequence: request.GetFirstSequence()}
	if required := request.GetRequiredSequence(); required != 0 {
		start, err := replica.findRunStart(required)
		if err != nil {
			return convertReadError(err)
		} else if start > required {
			return status.Errorf(codes.OutOfRange, "shard=%d lacks required_sequence=%d", replica.shard, required)
		}
		cursor.sequence = max(cursor.sequence, start)
	}
	ticker := time.NewTicker(pullInterval)
	defer ticker.Stop()
	for {
		err := sendCommittedEntries(cursor, stream)
		if replica.applier.running.Err() != nil {
			return status.Errorf(codes.Unavailable, "shard=%d replica has stopped", replica.shard)
		}
		if errors.Is(err, errTruncated) {
			return status.Error(codes.OutOfRange, err.Error())
		} else if err != nil {
			return convertReadError(err)
		}
		select {
		case <-ticker.C:
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}

// sendCommittedEntries sends the entries that had committed when it was called, and possibly more.
func sendCommittedEntries(cursor *logCursor, stream nodepb.FeedService_PullEntriesServer) error {
	for last := cursor.replica.committed.Load().GetPosition().GetSequence(); cursor.sequence <= last; {
		entries, err := cursor.readNextOrSaved()
		if err != nil {
			return err
		}
		if err := stream.Send(&nodepb.EntryBatch{Entries: entries}); err != nil {
			return err
		}
	}
	return nil
}

func (s *feedService) ReadImage(request *nodepb.SnapshotRequest, stream nodepb.FeedService_ReadImageServer) error {
	return s.store.readView(request.GetShard(), func(view *statedb.View) error { return streamRows(view, nil, stream.Send) })
}

func (s *feedService) AcknowledgeArchive(ctx context.Context, request *nodepb.AcknowledgeArchiveRequest) (*nodepb.AcknowledgeArchiveResponse, error) {
	identity, err := s.store.options.IdentifyCaller(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	if identity.Copy == "" {
		return nil, status.Errorf(codes.PermissionDenied, "identity=%s names no vault copy", identity)
	}
	for shard := range request.GetSequences() {
		if shard >= token.MaxShardCount {
			return nil, status.Errorf(codes.InvalidArgument, "shard=%d, expected less than %d", shard, token.MaxShardCount)
		}
	}
	if err := s.store.archive.record(identity.Copy, request.GetSequences()); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	return &nodepb.AcknowledgeArchiveResponse{}, nil
}
