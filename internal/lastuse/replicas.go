package lastuse

import (
	"cmp"
	"context"
	"slices"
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
	// A further answer can only add a use, or date the tracking back.
	isNeverEnough := func(map[uint32][]*nodepb.ShardUses) bool { return false }
	for shard, answers := range t.callReplicas(ctx, current, &nodepb.UsesRequest{Records: records}, nodepb.LastUseServiceClient.ReadUses, isNeverEnough) {
		trackedSince := findTrackingStart(answers, countMajority(countReplicas(current, shard)))
		for position, index := range indexes[shard] {
			var lastTime uint32
			for _, answer := range answers {
				if position < len(answer.GetUseTimes()) {
					lastTime = max(lastTime, answer.GetUseTimes()[position])
				}
			}
			uses[index] = Use{LastTime: convertSeconds(lastTime), TrackedSince: trackedSince}
		}
	}
	return uses
}

// findTrackingStart returns the time from which a majority has tracked the shard, or zero. A majority took each report, so one
// of these replicas has it.
func findTrackingStart(answers []*nodepb.ShardUses, majorityCount int) time.Time {
	if len(answers) < majorityCount {
		return time.Time{}
	}
	startTimes := make([]int64, len(answers))
	for index, answer := range answers {
		startTimes[index] = cmp.Or(answer.GetStartTime(), int64(answer.GetStartSecond())*int64(time.Second))
	}
	slices.Sort(startTimes)
	return time.Unix(0, startTimes[majorityCount-1])
}

func convertSeconds(unixSeconds uint32) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(unixSeconds), 0)
}

func countMajority(replicaCount int) int { return replicaCount/2 + 1 }

func countReplicas(current *nodepb.Topology, shard uint32) int {
	return len(current.GetShards()[shard].GetStoreIds())
}

type usesMethod func(nodepb.LastUseServiceClient, context.Context, *nodepb.UsesRequest, ...grpc.CallOption) (*nodepb.UsesResponse, error)

// callReplicas sends each store the part of request that concerns its shards, and returns the answers by shard. It returns once
// isEnough accepts those. The other calls continue for up to callTimeout.
func (t *Tracker) callReplicas(
	ctx context.Context, current *nodepb.Topology, request *nodepb.UsesRequest, method usesMethod, isEnough func(map[uint32][]*nodepb.ShardUses) bool,
) map[uint32][]*nodepb.ShardUses {
	parts := map[uint64]*nodepb.UsesRequest{}
	for shard, encoded := range request.Records {
		for _, storeID := range current.GetShards()[shard].GetStoreIds() {
			if parts[storeID] == nil {
				parts[storeID] = &nodepb.UsesRequest{Records: map[uint32][]byte{}, Gateway: request.Gateway, Reporters: map[uint32]*nodepb.UseReporter{}}
			}
			parts[storeID].Records[shard] = encoded
			if reporter := request.Reporters[shard]; reporter != nil {
				parts[storeID].Reporters[shard] = reporter
			}
		}
	}
	responses := make(chan *nodepb.UsesResponse, len(parts))
	for storeID, part := range parts {
		t.calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			var response *nodepb.UsesResponse
			if client, err := t.options.DialStore(storeID); err == nil {
				response, _ = method(client, ctx, part) // A failure is a missing answer.
			}
			responses <- response
		})
	}
	answers := map[uint32][]*nodepb.ShardUses{}
	for count := 0; count < len(parts) && !isEnough(answers); count++ {
		for shard, answer := range (<-responses).GetShards() {
			answers[shard] = append(answers[shard], answer)
		}
	}
	return answers
}
