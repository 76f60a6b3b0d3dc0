package recovery

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// maxConcurrentMerges bounds the shards that receive the shared revocations at once. Each takes a copy of their list.
	maxConcurrentMerges = 12
	// sharedBatchSize leaves room for a tombstone with each row.
	sharedBatchSize = registry.MaxRestoreBatchSteps / 2
)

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

func (s sharedRevocations) listSorted() []sharedRevocation {
	sorted := make([]sharedRevocation, 0, len(s))
	for _, key := range slices.Sorted(maps.Keys(s)) {
		sorted = append(sorted, s[key])
	}
	return sorted
}

// mergeSharedRevocations sends each shard of recoveries the revocations of its missing interval that every shard holds, from the
// replicas of the request's sources.
func (m *Manager) mergeSharedRevocations(ctx context.Context, request *nodepb.RunSharedMergeRequest, recoveries map[uint32]*logentry.RecoveryRow, progress *mergeProgress) error {
	shards, afterTime := slices.Sorted(maps.Keys(recoveries)), int64(math.MaxInt64)
	for _, recovery := range recoveries {
		after, _ := registry.GetSharedLossInterval(recovery)
		afterTime = min(afterTime, after)
	}
	dated, undated, err := m.collectSharedRevocations(ctx, request, afterTime)
	if err != nil {
		return err
	}
	sorted, selected, totalCount := dated.listSorted(), map[uint32][]sharedRevocation{}, 0
	for _, shard := range shards {
		prefixes, err := undated.selectRevocations(recoveries[shard], tessalyv1.UndatedPrefixAction(request.UndatedPrefixes))
		if err != nil {
			return fmt.Errorf("shard=%d: %w", shard, err)
		}
		selected[shard] = prefixes.listSorted()
		totalCount += len(sorted) + len(prefixes)
	}
	progress.totalCount.Store(uint64(totalCount))
	sends, ctx := errgroup.WithContext(ctx)
	sends.SetLimit(maxConcurrentMerges)
	for _, shard := range shards {
		sends.Go(func() error {
			after, _ := registry.GetSharedLossInterval(recoveries[shard])
			for batch := range slices.Chunk(slices.Concat(sorted, selected[shard]), sharedBatchSize) {
				if err := repeatBriefly(ctx, func() error {
					return m.sendSharedRevocations(ctx, shard, request.Epochs[shard], after, math.MaxInt64, batch)
				}); err != nil {
					return fmt.Errorf("shard=%d: %w", shard, err)
				}
				progress.mergedCount.Add(uint64(len(batch)))
			}
			return nil
		})
	}
	return sends.Wait()
}

// repeatBriefly repeats a failed call for mergeCallTimeout, so that a change of a leader does not end a merge.
func repeatBriefly(ctx context.Context, call func() error) error {
	err := call()
	for failureTime := time.Now(); err != nil && time.Since(failureTime) < mergeCallTimeout && waitForNextStep(ctx); {
		err = call()
	}
	return err
}

// collectSharedRevocations reads the rows after afterTime from all of the request's sources concurrently.
func (m *Manager) collectSharedRevocations(ctx context.Context, request *nodepb.RunSharedMergeRequest, afterTime int64) (sharedRevocations, *undatedPrefixes, error) {
	dated, undated := sharedRevocations{}, newUndatedPrefixes(m.options.Topology.Get().GetShardCount(), request.Epochs)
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
	for _, source := range request.Sources {
		reads.Go(func() error {
			if err := m.readSharedRevocations(ctx, source.Name, afterTime, addRow); err != nil {
				return fmt.Errorf("store %q: %w", source.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			undated.recordShards(source.Shards)
			return nil
		})
	}
	return dated, undated, reads.Wait()
}

// streamSharedRevocations sends each of this store's shared revocations once, although all of its replicas hold it.
func (m *Manager) streamSharedRevocations(ctx context.Context, request *nodepb.ReadSharedRevocationsRequest, send func(*logentry.Row) error) error {
	dated := sharedRevocations{}
	err := m.options.Store.ScanSharedRevocations(ctx, request, func(row *logentry.Row) error {
		if isUndatedRow(row) {
			return send(row)
		}
		return cmp.Or(ctx.Err(), dated.addRow(row))
	})
	for _, revocation := range dated.listSorted() {
		if err == nil {
			err = send(revocation.row)
		}
	}
	return err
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
// It skips the batches that this process has sent, so an interrupted call resumes.
func (m *Manager) sendSharedRevocations(ctx context.Context, shard uint32, epoch uint64, after, through int64, revocations []sharedRevocation) error {
	revocations = slices.DeleteFunc(slices.Clone(revocations), func(revocation sharedRevocation) bool {
		return revocation.commitTime <= after || revocation.commitTime > through
	})
	for batch := range slices.Chunk(revocations, sharedBatchSize) {
		fingerprint := computeBatchFingerprint(shard, epoch, batch)
		if _, isSent := m.sentBatches.Load(fingerprint); isSent {
			continue
		}
		request := &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epoch}
		for _, revocation := range batch {
			request.Revocations, request.LatestCommitTimes = append(request.Revocations, revocation.row), append(request.LatestCommitTimes, revocation.commitTime)
			if tombstone, slot := registry.BuildImpliedTombstone(revocation.row); tombstone != nil && slot.Shard(m.options.Topology.Get().GetShardCount()) == shard {
				request.Revocations, request.LatestCommitTimes = append(request.Revocations, tombstone), append(request.LatestCommitTimes, 0)
			}
		}
		if _, err := m.mergeOnLeader(ctx, request); err != nil {
			return err
		}
		m.sentBatches.Store(fingerprint, nil)
	}
	return nil
}

// computeBatchFingerprint is equal for batches with the same effect. It leaves out the commit time of a wildcard ID, which differs
// between the shards that hold it, and does not bound what it revokes.
func computeBatchFingerprint(shard uint32, epoch uint64, batch []sharedRevocation) [sha256.Size]byte {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(shard)), epoch)
	for _, revocation := range batch {
		key, value := revocation.row.GetKey(), revocation.row.GetValue()
		var row logentry.RevocationRow
		if len(key) > 0 && logentry.KindOf(key) == logentry.KindTokenRevocation && row.UnmarshalVT(value) == nil {
			value = fmt.Appendf(nil, "%q", row.GetRevokerPrefixes())
		}
		for _, field := range [][]byte{key, value} {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
		}
	}
	return sha256.Sum256(encoded)
}
