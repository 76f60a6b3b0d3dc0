package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
)

// A copy that lags can follow stores that were rolled back. Their idle entries soon make its history the longest, although the
// other copies have the last writes. See journal/bug-idle-entries-won-among-the-copies.md.

// listComparedOffers returns each copy's waiting shards. If the copies offer different states of one shard, it asks those that have
// answered again, so that each compares its history with the others' offers. timeout applies to each round.
func listComparedOffers(ctx context.Context, client *vaultClient, timeout time.Duration) []copyResult[*vaultv1.ListWaitingShardsResponse] {
	listOffers := func(client *vaultClient, compared []*vaultv1.WaitingShard) []copyResult[*vaultv1.ListWaitingShardsResponse] {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return callVaultCopies(ctx, client, func(ctx context.Context, connection grpc.ClientConnInterface) (*vaultv1.ListWaitingShardsResponse, error) {
			return vaultv1.NewRecoveryServiceClient(connection).ListWaitingShards(ctx, &vaultv1.ListWaitingShardsRequest{ComparedOffers: compared})
		})
	}
	results, answering := listOffers(client, nil), &vaultClient{role: client.role}
	var offers []*vaultv1.WaitingShard
	var answeringIndexes []int
	for index, result := range results {
		if result.err == nil {
			offers = append(offers, result.value.GetShards()...)
			answering.copies, answeringIndexes = append(answering.copies, client.copies[index]), append(answeringIndexes, index)
		}
	}
	if hasDifferentStates(offers) {
		for index, result := range listOffers(answering, offers) {
			results[answeringIndexes[index]] = result
		}
	}
	return results
}

func hasDifferentStates(offers []*vaultv1.WaitingShard) bool {
	commitTimes := map[uint32]int64{}
	return slices.ContainsFunc(offers, func(offer *vaultv1.WaitingShard) bool {
		if offer.GetCommitTime() == nil {
			return false
		}
		previous, isListed := commitTimes[offer.GetShard()]
		commitTimes[offer.GetShard()] = offer.GetCommitTime().AsTime().UnixNano()
		return isListed && previous != commitTimes[offer.GetShard()]
	})
}

// describeFork takes an offer with a LackedOfferTime.
func describeFork(copyName string, offer *vaultv1.WaitingShard) string {
	consequence := "both histories may have writes, so the longer one is offered unless --copy selects another"
	if offer.GetIsIdleSinceRollback() {
		consequence = "it has no later write, so it is left out"
	}
	return fmt.Sprintf("shard %d: copy %s has followed stores that were rolled back, and lacks another copy's state of %s; %s",
		offer.GetShard(), copyName, convertTimestamp(offer.GetLackedOfferTime()), consequence)
}
