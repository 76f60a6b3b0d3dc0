package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// errEarlierRelease describes a store that withholds its shared revocations, and as a leader would ignore those that it is sent.
var errEarlierRelease = errors.New("it has an earlier release, which cannot send or merge them; upgrade or stop it")

// sharedRevocation is a row of registry.ScanSharedRevocations.
type sharedRevocation struct {
	row        *logentry.Row
	commitTime int64
}

// sharedRevocations holds the latest row of each key.
type sharedRevocations map[string]sharedRevocation

func (s sharedRevocations) addRow(row *logentry.Row) error {
	var value logentry.RevocationRow
	err := value.UnmarshalVT(row.GetValue())
	if err == nil && value.GetCommitTime() > s[string(row.GetKey())].commitTime {
		s[string(row.GetKey())] = sharedRevocation{row, value.GetCommitTime()}
	}
	return err
}

// mergeSharedRevocations sends each recovered shard the revocations of its missing interval that every shard holds, from the
// replicas of stores. epochs is keyed by shard.
func (m *Manager) mergeSharedRevocations(ctx context.Context, stores inventory, epochs map[uint32]uint64) error {
	shards, recoveries, afterTime := slices.Sorted(maps.Keys(epochs)), map[uint32]*logentry.RecoveryRow{}, int64(math.MaxInt64)
	for _, shard := range shards {
		recovery, err := m.mergeOnLeader(ctx, &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epochs[shard]})
		if err != nil {
			return fmt.Errorf("shard=%d: %w", shard, err)
		}
		after, _ := registry.GetSharedLossInterval(recovery)
		recoveries[shard], afterTime = recovery, min(afterTime, after)
	}
	newest := sharedRevocations{}
	for _, answer := range stores {
		// Another store answers to the name of one that is no member.
		if _, isMember := m.options.Topology.NodeByStoreID(answer.Node.GetStoreId()); !isMember {
			continue
		}
		if err := m.readSharedRevocations(ctx, answer.Node.GetName(), afterTime, newest); err != nil {
			return fmt.Errorf("store %q: %w", answer.Node.GetName(), err)
		}
	}
	for _, shard := range shards {
		// A key has one row, so an interrupted repeat in the quarantine may have overwritten that of the interval.
		after, _ := registry.GetSharedLossInterval(recoveries[shard])
		if err := m.sendSharedRevocations(ctx, shard, epochs[shard], after, math.MaxInt64, newest); err != nil {
			return fmt.Errorf("shard=%d: %w", shard, err)
		}
	}
	return nil
}

// readSharedRevocations adds a store's rows to newest.
func (m *Manager) readSharedRevocations(ctx context.Context, name string, afterTime int64, newest sharedRevocations) error {
	client, err := m.dialPeer(name)
	if err != nil {
		return err
	}
	stream, err := client.ReadSharedRevocations(ctx, &nodepb.ReadSharedRevocationsRequest{AfterTime: afterTime})
	if err != nil {
		return err
	}
	for {
		row, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if status.Code(err) == codes.Unimplemented {
			return errEarlierRelease
		}
		if err := cmp.Or(err, newest.addRow(row)); err != nil {
			return err
		}
	}
}

// sendSharedRevocations sends the rows with commit times in (after, through] to the shard, whose current epoch is epoch.
func (m *Manager) sendSharedRevocations(ctx context.Context, shard uint32, epoch uint64, after, through int64, newest sharedRevocations) error {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(newest)), func(key string) bool { return newest[key].commitTime <= after || newest[key].commitTime > through })
	// Each row may bring a tombstone.
	for batch := range slices.Chunk(keys, registry.MaxRestoreBatchSteps/2) {
		request := &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epoch}
		for _, key := range batch {
			request.Revocations, request.LatestCommitTimes = append(request.Revocations, newest[key].row), append(request.LatestCommitTimes, newest[key].commitTime)
			if tombstone, slot := registry.BuildImpliedTombstone(newest[key].row); tombstone != nil && slot.Shard(m.options.Topology.Get().GetShardCount()) == shard {
				request.Revocations, request.LatestCommitTimes = append(request.Revocations, tombstone), append(request.LatestCommitTimes, 0)
			}
		}
		if _, err := m.mergeOnLeader(ctx, request); err != nil {
			return err
		}
	}
	return nil
}
