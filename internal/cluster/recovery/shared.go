package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/placement"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// maxConcurrentMerges bounds the shards that receive the shared revocations at once. Each takes a copy of their map.
const maxConcurrentMerges = 12

// sharedRevocation is a row of registry.ScanSharedRevocations.
type sharedRevocation struct {
	row        *logentry.Row
	commitTime int64
}

// sharedRevocations holds the latest row of each wildcard ID, and of each attempt to revoke a prefix.
type sharedRevocations map[string]sharedRevocation

func (s sharedRevocations) addRow(row *logentry.Row) error {
	var value logentry.RevocationRow
	err := value.UnmarshalVT(row.GetValue())
	hashes := value.GetRequestHashes()
	key := fmt.Sprintf("%q %x", row.GetKey(), hashes[max(len(hashes)-1, 0):])
	if err == nil && value.GetCommitTime() > s[key].commitTime {
		s[key] = sharedRevocation{row, value.GetCommitTime()}
	}
	return err
}

// checkOtherShardsLed fails unless one of stores leads each shard outside epochs. Such a shard may have the only copy of a lost
// revocation, which its reachable followers may lack.
func (m *Manager) checkOtherShardsLed(stores inventory, epochs map[uint32]uint64) error {
	for index, placed := range m.options.Topology.Get().GetShards() {
		shard, group := uint32(index), store.GetGroup(uint32(index))
		if epochs[shard] != 0 || stores.hasLeader(group, placed) {
			continue
		}
		if !stores.lacksQuorum(group, placed, false) {
			return apierror.New(reasonUnavailable, "shard=%d may have revocations that the recovered shards lost, and has no leader yet", shard)
		}
		return apierror.New(reasonPrecondition, "shard=%d may have revocations that the recovered shards lost, and has no quorum: "+
			"unreachable_stores=%v; start them, recover that shard too, or set allow_missing_copies",
			shard, placement.NameStores(m.options.Topology, stores.listAbsent(placed.GetStoreIds())))
	}
	return nil
}

// mergeSharedRevocations sends each shard of request the revocations of its missing interval that every shard holds, from the
// replicas of stores.
func (m *Manager) mergeSharedRevocations(ctx context.Context, stores inventory, request *tessalyv1.AcceptLossRequest) error {
	epochs := request.GetEpochs()
	shards, recoveries, afterTime := slices.Sorted(maps.Keys(epochs)), map[uint32]*logentry.RecoveryRow{}, int64(math.MaxInt64)
	for _, shard := range shards {
		recovery, err := m.mergeOnLeader(ctx, &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epochs[shard]})
		if err != nil {
			return fmt.Errorf("shard=%d: %w", shard, err)
		}
		after, _ := registry.GetSharedLossInterval(recovery)
		recoveries[shard], afterTime = recovery, min(afterTime, after)
	}
	dated, undated, err := m.collectSharedRevocations(ctx, stores, epochs, afterTime)
	if err != nil {
		return err
	}
	selected := map[uint32]sharedRevocations{}
	for _, shard := range shards {
		if selected[shard], err = undated.selectRevocations(recoveries[shard], request.GetUndatedPrefixes()); err != nil {
			return fmt.Errorf("shard=%d: %w", shard, err)
		}
	}
	sends, ctx := errgroup.WithContext(ctx)
	sends.SetLimit(maxConcurrentMerges)
	for _, shard := range shards {
		sends.Go(func() error {
			rows := maps.Clone(selected[shard])
			maps.Copy(rows, dated)
			after, _ := registry.GetSharedLossInterval(recoveries[shard])
			if err := m.sendSharedRevocations(ctx, shard, epochs[shard], after, math.MaxInt64, rows); err != nil {
				return fmt.Errorf("shard=%d: %w", shard, err)
			}
			return nil
		})
	}
	return sends.Wait()
}

// collectSharedRevocations reads the rows after afterTime from all of stores concurrently.
func (m *Manager) collectSharedRevocations(ctx context.Context, stores inventory, epochs map[uint32]uint64, afterTime int64,
) (sharedRevocations, *undatedPrefixes, error) {
	dated, undated := sharedRevocations{}, newUndatedPrefixes(m.options.Topology.Get().GetShardCount(), epochs)
	var mutex sync.Mutex
	addRow := func(row *logentry.Row) error {
		mutex.Lock()
		defer mutex.Unlock()
		if undated.tryAddRow(row) {
			return nil
		}
		return dated.addRow(row)
	}
	reads, ctx := errgroup.WithContext(ctx)
	for _, answer := range stores {
		// Another store answers to the name of one that is no member.
		if _, isMember := m.options.Topology.NodeByStoreID(answer.Node.GetStoreId()); !isMember {
			continue
		}
		reads.Go(func() error {
			if err := m.readSharedRevocations(ctx, answer.Node.GetName(), afterTime, addRow); err != nil {
				return fmt.Errorf("store %q: %w", answer.Node.GetName(), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			undated.recordStore(answer)
			return nil
		})
	}
	return dated, undated, reads.Wait()
}

// readSharedRevocations passes a store's rows to addRow.
func (m *Manager) readSharedRevocations(ctx context.Context, name string, afterTime int64, addRow func(*logentry.Row) error) error {
	client, err := m.dialPeer(name)
	if err != nil {
		return err
	}
	stream, err := client.ReadSharedRevocations(ctx, &nodepb.ReadSharedRevocationsRequest{AfterTime: afterTime, IncludesUndated: true})
	for err == nil {
		var row *logentry.Row
		if row, err = stream.Recv(); err == nil {
			err = addRow(row)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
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
