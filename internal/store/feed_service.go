package store

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store/statedb"
)

// feedService serves the vault. feed.proto states the contract of each method.
type feedService struct {
	nodepb.UnimplementedFeedServiceServer
	store *Store
}

func (s *feedService) DescribeFeed(ctx context.Context, _ *nodepb.DescribeFeedRequest) (*nodepb.DescribeFeedResponse, error) {
	if copyName, err := s.store.identifyCopy(ctx); err == nil {
		s.store.copyReports.recordContact(copyName, s.store.options.Clock.Monotonic(), nil)
	}
	topology := s.store.options.Topology.Get()
	if topology == nil {
		return nil, status.Error(codes.Unavailable, "store has no topology yet")
	}
	response := &nodepb.DescribeFeedResponse{ClusterId: s.store.options.ClusterID, ShardCount: topology.GetShardCount()}
	for _, placed := range topology.GetShards() {
		response.ShardEpochs = append(response.ShardEpochs, placed.GetEpoch())
	}
	if majority := s.store.options.MajorityTime; majority.IsKnown() {
		response.LatestTime, response.HasAgreedTime = majority.Read().Latest, majority.IsAgreed()
	}
	for _, node := range topology.GetNodes() {
		if node.GetStoreId() != 0 {
			response.Stores = append(response.Stores, &nodepb.FeedStore{Name: node.GetName(), Zone: node.GetZone(), NodeAddress: node.GetNodeAddress()})
		}
	}
	replicas := s.store.listReplicas()
	for _, replica := range replicas {
		if !replica.canServe() {
			if !replica.raft.IsVerified() || s.store.savedLog.getLastSequence(replica.shard) > 0 {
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
			Epoch:         s.store.options.Topology.GetShardEpoch(replica.shard),
		})
	}
	response.Replicas = append(response.Replicas, s.store.describeSavedShards(replicas)...)
	return response, nil
}

func (s *feedService) ReadImage(request *nodepb.SnapshotRequest, stream nodepb.FeedService_ReadImageServer) error {
	caller, _ := s.store.options.IdentifyCaller(stream.Context()) // The server has authenticated it.
	if found := s.store.getReplica(request.GetShard()); found != nil && found.canServe() && found.isWithheldFrom(caller) {
		return status.Errorf(codes.Unavailable, "shard=%d is in its cold-start wait", request.GetShard())
	}
	return s.store.readView(request.GetShard(), func(view *statedb.View) error { return streamRows(view, nil, stream.Send) })
}

func (s *feedService) ReadRecovery(_ context.Context, request *nodepb.ReadRecoveryRequest) (row *logentry.RecoveryRow, err error) {
	err = s.store.readView(request.GetShard(), func(view *statedb.View) (err error) {
		row, err = registry.ReadRecovery(view)
		return err
	})
	return row, err
}

func (s *feedService) AcknowledgeArchive(ctx context.Context, request *nodepb.AcknowledgeArchiveRequest) (*nodepb.AcknowledgeArchiveResponse, error) {
	copyName, err := s.store.identifyCopy(ctx)
	if err != nil {
		return nil, err
	}
	for _, shard := range slices.AppendSeq(slices.Collect(maps.Keys(request.GetSequences())), maps.Keys(request.GetHeads())) {
		if shard >= token.MaxShardCount {
			return nil, status.Errorf(codes.InvalidArgument, "shard=%d, expected less than %d", shard, token.MaxShardCount)
		}
	}
	if err := s.store.archive.record(copyName, request.GetSequences()); err != nil {
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	}
	identity, _ := s.store.options.IdentifyCaller(ctx) // identifyCopy has checked it.
	s.store.recordContradictions("vault:"+identity.Name, request)
	s.store.copyReports.recordContact(copyName, s.store.options.Clock.Monotonic(), request)
	s.store.vaultNodes.recordReport(s.store.options.Clock.Monotonic(), identity, request)
	return &nodepb.AcknowledgeArchiveResponse{}, nil
}
