package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/base/watchdog"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/ingest"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// recoveryService sends archived state to the stores of a recovery. recovery.proto states the contract of each method.
type recoveryService struct {
	vaultv1.UnimplementedRecoveryServiceServer
	server *Server
}

func (r *recoveryService) ListWaitingShards(ctx context.Context, request *vaultv1.ListWaitingShardsRequest) (*vaultv1.ListWaitingShardsResponse, error) {
	total := &vaultv1.ListWaitingShardsResponse{UnreachableStores: map[uint32]string{}}
	for _, result := range callCopy(ctx, r.server, func() (*vaultv1.ListWaitingShardsResponse, error) {
		return r.listOwnWaitingShards(ctx, request.GetComparedOffers()), nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.ListWaitingShardsResponse, error) {
		return vaultv1.NewRecoveryServiceClient(connection).ListWaitingShards(ctx, request)
	}) {
		total.Shards, total.Problems = append(total.Shards, result.value.GetShards()...), append(total.Problems, result.value.GetProblems()...)
		maps.Copy(total.UnreachableStores, result.value.GetUnreachableStores())
		if result.err != nil {
			total.Problems = append(total.Problems, result.err.Error())
		}
	}
	return total, nil
}

func (r *recoveryService) listOwnWaitingShards(ctx context.Context, comparedOffers []*vaultv1.WaitingShard) *vaultv1.ListWaitingShardsResponse {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	response, answers := new(vaultv1.ListWaitingShardsResponse), map[string]*nodepb.ListImportsResponse{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, store := range r.server.stores.ListStores() {
		calls.Go(func() {
			listed, err := nodepb.NewRecoveryImportServiceClient(store.RestoreConnection).ListImports(ctx, new(nodepb.ListImportsRequest), grpc.WaitForReady(true))
			var shards []*vaultv1.WaitingShard
			if err == nil {
				shards, err = r.listStoreImports(ctx, store, listed, comparedOffers)
			}
			mutex.Lock()
			defer mutex.Unlock()
			answers[store.Name] = listed
			if response.Shards = append(response.Shards, shards...); err != nil {
				response.Problems = append(response.Problems, fmt.Sprintf("store=%s: %v", store.Name, err))
			}
		})
	}
	calls.Wait()
	response.UnreachableStores = findUnconfirmedSeeds(answers)
	return response
}

// findUnconfirmedSeeds returns, by shard, the seed that another store names and that does not name itself. It has not answered,
// or its topology lacks the recovery. answers is keyed by store name.
func findUnconfirmedSeeds(answers map[string]*nodepb.ListImportsResponse) map[uint32]string {
	seedNames := map[uint32]string{}
	for _, answer := range answers {
		for shard, name := range answer.GetSeedNames() {
			if answers[name].GetSeedNames()[shard] != name {
				seedNames[shard] = name
			}
		}
	}
	return seedNames
}

// listStoreImports returns those of this node's shards for which store waits.
func (r *recoveryService) listStoreImports(ctx context.Context, store *ingest.Store, listed *nodepb.ListImportsResponse, comparedOffers []*vaultv1.WaitingShard,
) (waiting []*vaultv1.WaitingShard, err error) {
	if _, expected := r.server.archive.GetIdentity(); len(listed.GetImports()) > 0 && listed.GetShardCount() != expected {
		return nil, fmt.Errorf("shard_count=%d, expected %d: empty the stores and rebuild with that count", listed.GetShardCount(), expected)
	}
	var errs []error
	for _, pending := range listed.GetImports() {
		if shard, err := r.server.archive.GetShard(pending.GetShard()); err == nil {
			// The extents are read first, so one that gets its base meanwhile is in newest.
			unbased := shard.ListUnbasedExtents()
			newest := findNewestInterval(shard)
			stateEpoch, err := readStateEpoch(ctx, shard, newest.LastSequence)
			if err != nil {
				errs = append(errs, err)
				continue
			}
			offer := &vaultv1.WaitingShard{
				Shard: pending.GetShard(), Epoch: pending.GetEpoch(), Store: store.Name, StartedBy: pending.GetStartedBy(),
				Sequence: newest.LastSequence, CommitTime: convertTime(newest.LastTime), StateEpoch: stateEpoch,
				UnbasedRuns: describeUnbasedRuns(unbased, newest.LastSequence),
			}
			waiting, errs = append(waiting, offer), append(errs, compareOffer(ctx, shard, offer, comparedOffers))
		}
	}
	return waiting, errors.Join(errs...)
}

// describeUnbasedRuns omits the extents that have no entry after sequence.
func describeUnbasedRuns(extents []*vaultpb.Extent, sequence uint64) (runs []*vaultv1.UnbasedRun) {
	for _, extent := range extents {
		if after, last := extent.GetAfter().GetSequence(), extent.GetLast(); last.GetSequence() > max(after, sequence) {
			runs = append(runs, &vaultv1.UnbasedRun{AfterSequence: after, LastSequence: last.GetSequence(), LastTime: convertTime(last.GetCommitTime())})
		}
	}
	return runs
}

// readStateEpoch returns the epoch of a restorable sequence, or of sequence zero.
func readStateEpoch(ctx context.Context, shard *history.Shard, sequence uint64) (*uint64, error) {
	if sequence == 0 {
		return new(uint64), nil
	}
	recovery, err := shard.ReadRecovery(ctx, sequence)
	if err != nil {
		return nil, fmt.Errorf("read recovery: shard=%d sequence=%d: %w", shard.GetNumber(), sequence, err)
	}
	return &recovery.Epoch, nil
}

// readFormatLevel returns the format level that the state at sequence requires.
func readFormatLevel(ctx context.Context, shard *history.Shard, sequence uint64) (uint32, error) {
	version, found, err := shard.GetVersion(ctx, logentry.SingletonKey(logentry.KindFormatLevel), sequence)
	if !found {
		return logentry.DecodeFormatLevel(nil), err
	}
	return logentry.DecodeFormatLevel(version.Value), nil
}

// findNewestInterval returns the zero value if no state of the shard is restorable.
func findNewestInterval(shard *history.Shard) history.Interval {
	if intervals := shard.ListIntervals(); len(intervals) > 0 {
		return intervals[len(intervals)-1]
	}
	return history.Interval{}
}

func (r *recoveryService) SendShard(ctx context.Context, request *vaultv1.SendShardRequest) (*vaultv1.SendShardResponse, error) {
	s := r.server
	return callShardOwner(ctx, s, request.GetShard(), func(shard *history.Shard) (*vaultv1.SendShardResponse, error) {
		stores := s.stores.ListStores()
		index := slices.IndexFunc(stores, func(store *ingest.Store) bool { return store.Name == request.GetStore() })
		if index < 0 {
			return nil, status.Errorf(codes.NotFound, "store=%q is neither configured nor a member", request.GetStore())
		}
		row, err := runUnlessStalled(ctx, func(ctx context.Context) (*logentry.RecoveryRow, error) {
			return r.offerShard(ctx, shard, stores[index], request)
		})
		s.logger.Warn("offered a shard to a recovery", "operator", s.getOperator(ctx), "request", request.String(), "source", row.GetSource(), "error", err)
		if err != nil {
			return nil, fmt.Errorf("send shard=%d to store=%s: %w", request.GetShard(), request.GetStore(), err)
		}
		return &vaultv1.SendShardResponse{Source: row.GetSource(), MissingSince: convertTime(row.GetMissingSince()), MissingUntil: convertTime(row.GetMissingUntil())}, nil
	}, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.SendShardResponse, error) {
		return vaultv1.NewRecoveryServiceClient(connection).SendShard(ctx, request)
	})
}

// offerShard offers the shard's newest state, and sends its rows if the store asks for them.
func (r *recoveryService) offerShard(ctx context.Context, shard *history.Shard, store *ingest.Store, request *vaultv1.SendShardRequest) (row *logentry.RecoveryRow, err error) {
	offer := &nodepb.ImportOffer{Shard: shard.GetNumber(), Epoch: request.GetEpoch(), ShardCount: shard.GetState().GetShardCount(), Head: shard.GetHead()}
	if sequence := findNewestInterval(shard).LastSequence; sequence > 0 {
		if offer.Position, err = shard.ReadPosition(ctx, sequence); err != nil {
			return nil, err
		}
	}
	if offer.StateEpoch, err = readStateEpoch(ctx, shard, offer.GetPosition().GetSequence()); err != nil {
		return nil, err
	}
	if offer.FormatLevel, err = readFormatLevel(ctx, shard, offer.GetPosition().GetSequence()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := nodepb.NewRecoveryImportServiceClient(store.RestoreConnection).ImportShard(ctx)
	if err != nil {
		return nil, err
	}
	stream = unwatchedImportStream{stream}
	if level := transport.GetPeerFormatLevel(stream.Context()); level < offer.FormatLevel {
		return nil, status.Errorf(codes.FailedPrecondition, "the history has format_level=%d, but the store or this vault node has format_level=%d; upgrade both",
			offer.FormatLevel, level)
	}
	// After io.EOF from Send, Recv returns the stream's status.
	if err := ignoreError(stream.Send(&nodepb.ImportShardRequest{Offer: offer}), io.EOF); err != nil {
		return nil, err
	}
	response, err := stream.Recv()
	if err != nil || response.GetRecovery() != nil {
		return response.GetRecovery(), err
	}
	// The check needs two stores with the shard's state, so waiting cannot end it.
	if sequence := offer.GetPosition().GetSequence(); !shard.IsStateChecked(sequence) && !request.GetAllowUncheckedImage() {
		return nil, status.Errorf(codes.FailedPrecondition, "the state at sequence=%d rests on an unchecked image of an earlier release, which is wrong if that release "+
			"divided and joined this copy, or refilled it from such a copy; approve another copy with --copy, or accept this one with --allow-unchecked-image", sequence)
	}
	rows := shard.ReadRowsInKeyOrder(ctx, offer.GetPosition().GetSequence(), r.server.ingester.ListPeerReaders(shard.GetNumber())...)
	if err := ignoreError(sendRows(rows, stream), io.EOF); err != nil {
		return nil, err
	}
	if response, err = stream.Recv(); response.GetRecovery() == nil {
		return nil, cmp.Or(err, errors.New("the store asked for the rows twice"))
	}
	return response.GetRecovery(), nil
}

// unwatchedImportStream keeps a wait for the store, which may be building its tables, from counting as a stall of this node.
type unwatchedImportStream struct {
	nodepb.RecoveryImportService_ImportShardClient
}

func (s unwatchedImportStream) Send(request *nodepb.ImportShardRequest) error {
	defer watchdog.Suspend(s.Context())()
	return s.RecoveryImportService_ImportShardClient.Send(request)
}

func (s unwatchedImportStream) Recv() (*nodepb.ImportShardResponse, error) {
	defer watchdog.Suspend(s.Context())()
	return s.RecoveryImportService_ImportShardClient.Recv()
}

func sendRows(batches history.RowBatches, stream nodepb.RecoveryImportService_ImportShardClient) error {
	for rows, err := range batches {
		if err != nil {
			// A truncated segment's io.EOF must not pass for that of the stream.
			return status.Errorf(codes.DataLoss, "read rows: %v", err)
		}
		if err := stream.Send(&nodepb.ImportShardRequest{Rows: rows}); err != nil {
			return err
		}
	}
	return stream.Send(&nodepb.ImportShardRequest{Complete: true})
}
