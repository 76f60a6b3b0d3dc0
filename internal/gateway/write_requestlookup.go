package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/wakeup"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// requestLookupTimeout bounds how long a slow store delays the writes to the shards of other stores.
	requestLookupTimeout = time.Second
	// lookupInterval is the shortest time between two calls with look-ups to one store.
	lookupInterval = 2 * time.Millisecond
	// A request whose ID another has reserved tries again after a random delay, whose bound doubles between these.
	minReservationDelay = 4 * time.Millisecond
	maxReservationDelay = 4 * time.Second
)

// requestIDReservation is what an attempt has asked the stores to reserve. The zero value is none.
type requestIDReservation struct {
	lookup *nodepb.RequestLookup
	stores []*session
}

// release does not wait.
func (r *requestIDReservation) release() {
	for _, store := range r.stores {
		store.queueRelease(r.lookup)
	}
	*r = requestIDReservation{}
}

// mayHaveRequestRow is false if the results show that no shard has stored anything for this attempt.
func mayHaveRequestRow(results []*tessalyv1.WriteResult) bool {
	return slices.ContainsFunc(results, func(result *tessalyv1.WriteResult) bool {
		switch result.GetError().GetReason() {
		case tessalyv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED, tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
			tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED, tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED:
			return false
		default:
			return true
		}
	})
}

// checkRequestID rejects a request whose ID another request has used on any shard. A shard knows only the requests that
// it has evaluated. See journal/bug-request-id-reused-across-shards.md.
func (c *writeCall) checkRequestID() error {
	if reserved := c.idReservation.lookup; !c.needsLookup || reserved != nil && reserved.GetFingerprint() == c.fingerprint && reserved.GetUnresolvedFingerprint() == c.unresolvedFingerprint {
		return nil
	} else if !c.mayWait {
		return errMustWait
	}
	if c.operations[0].GetRevokePrefix() != nil && !requestid.IsGenerated(c.requestID) {
		if err := c.lookUpAtEveryLeader(); err != nil {
			return err
		}
	}
	return c.reserveRequestID()
}

// reserveRequestID succeeds if a store answers, and none that does has the ID for another request, so of two requests that reach a common
// store at most one proceeds. A reservation alone rejects nothing, since its request may still be refused.
func (c *writeCall) reserveRequestID() error {
	lookup := c.buildLookup(c.fingerprint)
	lookup.Reserve, lookup.UnresolvedFingerprint = true, c.unresolvedFingerprint
	c.idReservation.release()
	for delay := minReservationDelay; ; delay *= 2 {
		found := c.lookUpRequestID(lookup)
		if c.idReservation = (requestIDReservation{lookup, found.stores}); found.isAnswered && !found.isReused && !found.isContended {
			return nil
		}
		if c.idReservation.release(); found.isReused {
			return registry.NewRequestIDReusedError(c.requestID)
		} else if !found.isAnswered {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "no store has answered this gateway's look-up of request_id=%q", c.requestID)
		} else if delay > maxReservationDelay || !wakeup.Sleep(c.ctx, rand.N(delay)) {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "request_id=%q is in use by a different request, whose outcome is not known yet", c.requestID)
		}
	}
}

func (c *writeCall) buildLookup(fingerprint uint64) *nodepb.RequestLookup {
	return &nodepb.RequestLookup{PrincipalName: c.principal.GetName(), RequestId: c.requestID, Fingerprint: fingerprint}
}

// findOtherFingerprint reports whether a shard has the request ID with another fingerprint.
func (c *writeCall) findOtherFingerprint(fingerprint uint64) bool {
	return c.lookUpRequestID(c.buildLookup(fingerprint)).isReused
}

// lookupResult combines the stores' answers to one look-up.
type lookupResult struct {
	isAnswered, isReused, isContended bool
	// isSearched is indexed by shard, and is set once a store has answered for that shard.
	isSearched []bool
	// unresolvedSecrets is that of the row which has set isReused.
	unresolvedSecrets []byte
	// stores has an element for each time that a store was asked.
	stores []*session
	// answeredStoreIDs has an element for each answer.
	answeredStoreIDs []uint64
}

// isComplete reports whether every shard is searched, and a majority of its stores has answered. A minority may have missed both
// the reservation and the row of a request, as the gateway's local store has after a pause of their process.
func (r *lookupResult) isComplete(current *nodepb.Topology) bool {
	for _, placement := range current.GetShards() {
		answerCount := 0
		for _, storeID := range placement.GetStoreIds() {
			if slices.Contains(r.answeredStoreIDs, storeID) {
				answerCount++
			}
		}
		if 2*answerCount <= len(placement.GetStoreIds()) {
			return false
		}
	}
	return !slices.Contains(r.isSearched, false)
}

// lookUpRequestID repeats searchShards until the result is complete, because all remote stores seem silent after a pause or a start of
// the gateway. It waits for the first answer as long as a write waits for a leader. silenceTimeout after that it disregards the
// remaining shards, so that a write depends only on its own.
func (c *writeCall) lookUpRequestID(lookup *nodepb.RequestLookup) lookupResult {
	shards, deadline := c.gateway.getShards(), time.Now().Add(leaderTimeout)
	result := lookupResult{isSearched: make([]bool, len(shards))}
	mayFindLeader := func(target *shard) bool {
		_, _, isCutOff := target.findLeader(c.gateway.readClocks())
		return !isCutOff
	}
	for {
		wasAnswered := result.isAnswered
		if c.searchShards(lookup, shards, &result); result.isReused || result.isContended || result.isComplete(c.gateway.options.Topology.Get()) {
			return result
		}
		if result.isAnswered && !wasAnswered {
			deadline = time.Now().Add(silenceTimeout)
		}
		if time.Now().After(deadline) || !result.isAnswered && !slices.ContainsFunc(shards, mayFindLeader) || !wakeup.Sleep(c.ctx, leaderRetryInterval) {
			return result
		}
	}
}

// searchShards asks every responsive store, and then the other replicas of the shards of those that have not answered.
func (c *writeCall) searchShards(lookup *nodepb.RequestLookup, shards []*shard, result *lookupResult) {
	shardsByStore := make(map[uint64][]uint32)
	for storeID, store := range c.gateway.getSessions() {
		if store.mayAnswerLookups() {
			shardsByStore[storeID] = nil
		}
	}
	for _, target := range shards {
		for _, replica := range c.gateway.listNewestReplicas(target) {
			shardsByStore[replica.storeID] = append(shardsByStore[replica.storeID], target.number)
		}
	}
	failedStores, remaining := c.askStores(lookup, shardsByStore, result), make(map[uint64][]uint32)
	for _, storeID := range failedStores {
		for _, number := range shardsByStore[storeID] {
			for _, replica := range c.gateway.listReplicas(shards[number]) {
				if !slices.Contains(failedStores, replica.storeID) {
					remaining[replica.storeID] = append(remaining[replica.storeID], number)
				}
			}
		}
	}
	if len(remaining) > 0 {
		c.askStores(lookup, remaining, result)
	}
}

// askStores adds the answers to result, and returns the IDs of the stores that gave none.
func (c *writeCall) askStores(lookup *nodepb.RequestLookup, shardsByStore map[uint64][]uint32, result *lookupResult) (failedStores []uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, requestLookupTimeout)
	defer cancel()
	queued := make(map[uint64]queuedLookup, len(shardsByStore))
	for storeID, store := range c.gateway.getSessions() {
		if shards, isAsked := shardsByStore[storeID]; isAsked {
			queued[storeID], result.stores = store.queueLookup(lookup, shards), append(result.stores, store)
		}
	}
	for storeID, pending := range queued {
		if !pending.waitForResult(ctx, result) {
			failedStores = append(failedStores, storeID)
			continue
		}
		result.isAnswered, result.answeredStoreIDs = true, append(result.answeredStoreIDs, storeID)
		for _, number := range shardsByStore[storeID] {
			result.isSearched[number] = true
		}
	}
	return failedStores
}

// listNewestReplicas returns the shard's leader or, without a responsive one, every responsive replica.
func (r *router) listNewestReplicas(target *shard) []*session {
	if leader := target.leader.Load(); leader != nil && leader.session.mayAnswerLookups() {
		return []*session{leader.session}
	}
	return r.listReplicas(target)
}

// lookUpAtEveryLeader also keeps a prefix revocation from starting while it cannot finish. Its repeat would spare the tokens
// that the shards of the first attempt have issued meanwhile.
func (c *writeCall) lookUpAtEveryLeader() error {
	group, ctx := errgroup.WithContext(c.ctx)
	for _, target := range c.gateway.getShards() {
		group.Go(func() error {
			request := &nodepb.FindRequestIDRequest{Shards: []uint32{target.number}, Lookups: []*nodepb.RequestLookup{c.buildLookup(c.fingerprint)}}
			var response *nodepb.FindRequestIDResponse
			err := c.gateway.callLeader(ctx, target, func(ctx context.Context, client nodepb.ShardServiceClient) (err error) {
				switch response, err = client.FindRequestID(ctx, request); {
				case status.Code(err) == codes.Unimplemented:
					// The store is not upgraded yet.
					return nil
				case err == nil && !response.GetLeadsAllShards():
					return status.Error(codes.Unavailable, "the store no longer leads the shard")
				default:
					return err
				}
			})
			if slices.Contains(response.GetReused(), true) {
				return registry.NewRequestIDReusedError(c.requestID)
			}
			return err
		})
	}
	return group.Wait()
}
