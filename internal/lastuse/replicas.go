package lastuse

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const callTimeout = time.Second

// Use is what the replicas know about one token.
type Use struct {
	// LastTime is zero if no use is on record.
	LastTime time.Time
	// TrackedSince is the time from which every use is on record. It is zero if too few replicas have answered.
	TrackedSince time.Time
}

// ReadUses returns one Use for each ID.
func (t *Tracker) ReadUses(ctx context.Context, ids []token.ID) []Use {
	uses, current := make([]Use, len(ids)), t.options.Topology.Get()
	if current.GetShardCount() == 0 {
		return uses
	}
	records, indexes := map[uint32][]byte{}, map[uint32][]int{}
	for index := range ids {
		shard := ids[index].Slot().Shard(current.GetShardCount())
		records[shard], indexes[shard] = newRecord(&ids[index], 0).appendTo(records[shard]), append(indexes[shard], index)
	}
	for shard, answers := range t.callReplicas(ctx, current, records, nodepb.LastUseServiceClient.ReadUses) {
		trackedSince := findTrackingStart(answers, countMajority(current, shard))
		for position, index := range indexes[shard] {
			var lastTime uint32
			for _, answer := range answers {
				if position < len(answer.GetUseTimes()) {
					lastTime = max(lastTime, answer.GetUseTimes()[position])
				}
			}
			uses[index] = Use{LastTime: convertSeconds(lastTime), TrackedSince: convertSeconds(trackedSince)}
		}
	}
	return uses
}

// findTrackingStart returns the time from which a majority has tracked the shard, or zero. A majority took each report, so one
// of these replicas has it.
func findTrackingStart(answers []*nodepb.ShardUses, majorityCount int) uint32 {
	if len(answers) < majorityCount {
		return 0
	}
	startTimes := make([]uint32, len(answers))
	for index, answer := range answers {
		startTimes[index] = answer.GetStartTime()
	}
	slices.Sort(startTimes)
	return startTimes[majorityCount-1]
}

func convertSeconds(unixSeconds uint32) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(unixSeconds), 0)
}

func countMajority(current *nodepb.Topology, shard uint32) int {
	return len(current.GetShards()[shard].GetStoreIds())/2 + 1
}

type usesMethod func(nodepb.LastUseServiceClient, context.Context, *nodepb.UsesRequest, ...grpc.CallOption) (*nodepb.UsesResponse, error)

// callReplicas sends each store one request with the records of its shards, and returns the answers by shard.
func (t *Tracker) callReplicas(ctx context.Context, current *nodepb.Topology, records map[uint32][]byte, method usesMethod) map[uint32][]*nodepb.ShardUses {
	requests := map[uint64]*nodepb.UsesRequest{}
	for shard, encoded := range records {
		for _, storeID := range current.GetShards()[shard].GetStoreIds() {
			if requests[storeID] == nil {
				requests[storeID] = &nodepb.UsesRequest{Records: map[uint32][]byte{}}
			}
			requests[storeID].Records[shard] = encoded
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := map[uint32][]*nodepb.ShardUses{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for storeID, request := range requests {
		calls.Go(func() {
			client, err := t.options.DialStore(storeID)
			if err != nil {
				return
			}
			response, _ := method(client, ctx, request) // A failure is a missing answer.
			mutex.Lock()
			defer mutex.Unlock()
			for shard, answer := range response.GetShards() {
				answers[shard] = append(answers[shard], answer)
			}
		})
	}
	calls.Wait()
	return answers
}
