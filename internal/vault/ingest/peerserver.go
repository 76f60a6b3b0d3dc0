package ingest

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/vaultpb"
)

// PeerServer lets other copies compare with an archive and read from it.
type PeerServer struct {
	vaultpb.UnimplementedPeerServiceServer
	Archive *history.Archive
	// Retention is that of the node's configuration.
	Retention time.Duration
}

// GetPolicy implements vaultpb.PeerServiceServer.
func (p *PeerServer) GetPolicy(context.Context, *vaultpb.GetPolicyRequest) (*vaultpb.GetPolicyResponse, error) {
	policy := p.Archive.GetPolicy()
	policy.ConfiguredRetention = int64(p.Retention)
	return policy, nil
}

// CompareHeads implements vaultpb.PeerServiceServer.
func (p *PeerServer) CompareHeads(ctx context.Context, request *vaultpb.CompareHeadsRequest) (*vaultpb.CompareHeadsResponse, error) {
	response := &vaultpb.CompareHeadsResponse{Heads: map[uint32]*logentry.Position{}}
	for _, shard := range p.Archive.ListShards() {
		if head := request.GetHeads()[shard.GetNumber()]; head != nil {
			response.Heads[shard.GetNumber()] = shard.GetHead()
			for _, mismatch := range shard.ListClockMismatches() {
				response.ClockMismatches = append(response.ClockMismatches, &vaultpb.ShardClockMismatch{Shard: shard.GetNumber(), Mismatch: mismatch})
			}
			if errors.Is(shard.CheckPosition(ctx, head), history.ErrFork) {
				response.ForkedShards = append(response.ForkedShards, shard.GetNumber())
			}
		}
	}
	return response, nil
}

// PullEntries implements vaultpb.PeerServiceServer.
func (p *PeerServer) PullEntries(request *nodepb.PullEntriesRequest, stream grpc.ServerStreamingServer[nodepb.EntryBatch]) error {
	shard, err := p.Archive.GetShard(request.GetShard())
	if err != nil {
		return convertReadError(err)
	}
	first := request.GetFirstSequence()
	if required := request.GetRequiredSequence(); required != 0 {
		start, err := shard.FindRunStart(required)
		if err != nil {
			return convertReadError(err)
		}
		first = max(first, start)
	} else if request.GetSkipsMissingEntries() {
		first = findNextEntry(shard.GetState(), first)
	}
	for cursor, next := shard.NewEntryCursor(), first; ; {
		entries, err := cursor.ReadEntries(stream.Context(), next)
		if errors.Is(err, history.ErrNotCovered) && next > first {
			return nil
		} else if err != nil {
			return convertReadError(err)
		}
		if err := transport.SendEntries(stream, entries); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
}

// findNextEntry returns the lowest archived sequence from first on, or first if there is none.
func findNextEntry(state *vaultpb.ShardState, first uint64) uint64 {
	for _, extent := range state.GetExtents() {
		if next := max(first, extent.GetAfter().GetSequence()+1); next <= extent.GetLast().GetSequence() {
			return next
		}
	}
	return first
}

// ReadImage implements vaultpb.PeerServiceServer.
func (p *PeerServer) ReadImage(request *vaultpb.ReadImageRequest, stream grpc.ServerStreamingServer[nodepb.SnapshotChunk]) error {
	shard, position, err := p.selectState(stream.Context(), request)
	if err == nil {
		err = sendImage(shard, position, stream)
	}
	return convertReadError(err)
}

func (p *PeerServer) selectState(ctx context.Context, request *vaultpb.ReadImageRequest) (*history.Shard, *logentry.Position, error) {
	shard, err := p.Archive.GetShard(request.GetShard())
	if err != nil {
		return nil, nil, err
	}
	first, last := request.GetFirstSequence(), request.GetLastSequence()
	if before := request.GetSequenceBeforeEpoch(); before != 0 {
		if first, last = before+1, 0; before < shard.GetEpochStart() {
			last = math.MaxUint64
		}
	}
	if request.GetNewestEpoch() && hasSeveralEpochsFrom(shard.GetState(), first) {
		first, last = shard.GetEpochStart(), math.MaxUint64
	}
	if limit := request.GetNewestImageTime(); limit != 0 {
		first, last = selectNewestImage(shard.GetState(), first, limit)
	}
	candidates := []uint64{first}
	for _, interval := range shard.ListIntervals() {
		candidates = append(candidates, max(interval.FirstSequence, first))
	}
	for _, sequence := range candidates {
		if sequence <= last && shard.IsRestorable(sequence) {
			position, err := shard.ReadPosition(ctx, sequence)
			return shard, position, err
		}
	}
	return nil, nil, history.ErrNotCovered
}

func sendImage(shard *history.Shard, position *logentry.Position, stream grpc.ServerStreamingServer[nodepb.SnapshotChunk]) error {
	if err := stream.Send(&nodepb.SnapshotChunk{Position: position, Checked: shard.IsStateChecked(position.GetSequence())}); err != nil {
		return err
	}
	for rows, err := range shard.ReadUnorderedRows(stream.Context(), position.GetSequence()) {
		if err == nil {
			err = stream.Send(&nodepb.SnapshotChunk{Rows: rows})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func convertReadError(err error) error {
	if errors.Is(err, history.ErrNotCovered) {
		return status.Error(codes.OutOfRange, err.Error())
	}
	return err
}
