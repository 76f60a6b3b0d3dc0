package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/store"
)

// The merge that precedes an acceptance grows with the revocations, so it runs in the background of one store, without a
// timeout, and acceptances poll it. Its durable progress is the merged rows: a further merge only reads those.

const (
	// mergePollTimeout is how long one poll waits for the end of a merge.
	mergePollTimeout = 500 * time.Millisecond
	// mergeIdleTimeout is how long a merge's result serves acceptances, and how long a merge that nobody polls runs beside another.
	mergeIdleTimeout = 15 * time.Second
)

// mergeProgress has the counts of nodepb.RunSharedMergeResponse.
type mergeProgress struct{ mergedCount, totalCount atomic.Uint64 }

// backgroundMerge is one run of mergeSharedRevocations.
type backgroundMerge struct {
	progress mergeProgress
	cancel   context.CancelFunc
	finished chan struct{}
	// The remaining fields require backgroundMerges.mutex.
	pollTime, endTime time.Time
	err               error
}

// backgroundMerges holds a node's merges by a key that describes their inputs.
type backgroundMerges struct {
	mutex     sync.Mutex
	byKey     map[string]*backgroundMerge
	isStopped bool
	tasks     sync.WaitGroup
}

// pollMerge starts run unless the merge with key is running or has just ended, and waits for at most mergePollTimeout.
func (b *backgroundMerges) pollMerge(ctx context.Context, key string, run func(context.Context, *mergeProgress) error) (*nodepb.RunSharedMergeResponse, error) {
	merge := b.findOrStartMerge(ctx, key, run)
	if merge == nil {
		return nil, errors.New("the node is stopping")
	}
	select {
	case <-merge.finished:
	case <-time.After(mergePollTimeout):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if merge.err != nil {
		maps.DeleteFunc(b.byKey, func(_ string, other *backgroundMerge) bool { return other == merge })
		return nil, merge.err
	}
	return &nodepb.RunSharedMergeResponse{
		IsComplete: !merge.endTime.IsZero(), MergedCount: merge.progress.mergedCount.Load(), TotalCount: merge.progress.totalCount.Load(),
	}, nil
}

// findOrStartMerge returns nil after stopMerges.
func (b *backgroundMerges) findOrStartMerge(ctx context.Context, key string, run func(context.Context, *mergeProgress) error) *backgroundMerge {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStopped {
		return nil
	}
	for otherKey, other := range b.byKey {
		if !other.endTime.IsZero() && time.Since(other.endTime) > mergeIdleTimeout || otherKey != key && time.Since(other.pollTime) > mergeIdleTimeout {
			other.cancel()
			delete(b.byKey, otherKey)
		}
	}
	merge := b.byKey[key]
	if merge == nil {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		merge = &backgroundMerge{cancel: cancel, finished: make(chan struct{})}
		b.byKey[key] = merge
		b.tasks.Go(func() {
			defer close(merge.finished)
			err := run(ctx, &merge.progress)
			b.mutex.Lock()
			defer b.mutex.Unlock()
			merge.err, merge.endTime = err, time.Now()
		})
	}
	merge.pollTime = time.Now()
	return merge
}

// stopMerges cancels every merge, and waits for its end.
func (b *backgroundMerges) stopMerges() {
	b.mutex.Lock()
	b.isStopped = true
	for _, merge := range b.byKey {
		merge.cancel()
	}
	b.mutex.Unlock()
	b.tasks.Wait()
}

func (s *peerService) RunSharedMerge(ctx context.Context, request *nodepb.RunSharedMergeRequest) (*nodepb.RunSharedMergeResponse, error) {
	m := s.manager
	recoveries, err := m.readRecoveries(ctx, request.Epochs)
	if err != nil {
		return nil, convertMergeError(err)
	}
	// The request's strings may alias a buffer of the call.
	request = proto.CloneOf(request)
	response, err := m.sharedMerges.pollMerge(ctx, buildMergeKey(request, recoveries), func(ctx context.Context, progress *mergeProgress) error {
		return m.mergeSharedRevocations(ctx, request, recoveries, progress)
	})
	return response, convertMergeError(err)
}

func convertMergeError(err error) error {
	if err == nil {
		return nil
	}
	reason := reasonUnavailable
	if errors.Is(err, errUndatedPrefixes) {
		reason = reasonPrecondition
	}
	return apierror.New(reason, "merge the revocations of other shards: %v", err)
}

// buildMergeKey changes once a further store or vault copy can have supplied revocations, which an earlier merge has not read.
func buildMergeKey(request *nodepb.RunSharedMergeRequest, recoveries map[uint32]*logentry.RecoveryRow) string {
	var storeNames []string
	for _, source := range request.Sources {
		storeNames = append(storeNames, source.Name)
	}
	mergedCopies := map[uint32][]string{}
	for shard, recovery := range recoveries {
		mergedCopies[shard] = recovery.MergedCopies
	}
	return fmt.Sprint(request.Epochs, storeNames, mergedCopies, request.UndatedPrefixes, request.AllowMissingCopies)
}

// readRecoveries returns the recovery row of each shard of epochs.
func (m *Manager) readRecoveries(ctx context.Context, epochs map[uint32]uint64) (map[uint32]*logentry.RecoveryRow, error) {
	recoveries := map[uint32]*logentry.RecoveryRow{}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	for _, shard := range slices.Sorted(maps.Keys(epochs)) {
		reads.Go(func() error {
			recovery, err := m.mergeOnLeader(ctx, &nodepb.MergeRevocationsRequest{Shard: shard, Epoch: epochs[shard]})
			if err != nil {
				return fmt.Errorf("shard=%d: %w", shard, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			recoveries[shard] = recovery
			return nil
		})
	}
	return recoveries, reads.Wait()
}

// pollSharedMerge asks the first of stores that can run the merge, so that calls to different nodes join the same one.
func (m *Manager) pollSharedMerge(ctx context.Context, stores inventory, acceptance *tessalyv1.AcceptLossRequest) (*nodepb.RunSharedMergeResponse, error) {
	request := &nodepb.RunSharedMergeRequest{Epochs: acceptance.Epochs, UndatedPrefixes: int32(acceptance.UndatedPrefixes), AllowMissingCopies: acceptance.AllowMissingCopies}
	coordinator := m.options.Self.Name
	for _, answer := range slices.Backward(stores) {
		// Another store answers to the name of one that is no member.
		if _, isMember := m.options.Topology.NodeByStoreID(answer.Node.GetStoreId()); !isMember {
			continue
		}
		source := &nodepb.SharedMergeSource{Name: answer.Node.Name}
		for shard := range m.options.Topology.Get().GetShardCount() {
			if answer.Replicas[store.GetGroup(shard)].GetAppliedIndex() > 0 {
				source.Shards = append(source.Shards, shard)
			}
		}
		if request.Sources = append(request.Sources, source); answer.Node.FormatLevel >= logentry.FormatLevel {
			coordinator = source.Name
		}
	}
	client, err := m.dialPeer(coordinator)
	if err != nil {
		return nil, err
	}
	return client.RunSharedMerge(ctx, request)
}
