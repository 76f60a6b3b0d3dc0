package follow

import (
	"slices"
	"sync"
	"time"

	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/raft/multiraft"
)

const (
	// Grant requests wait for each other for this part of the fan-out interval.
	grantBatchesPerInterval = 4
	// maxGrantDeferral is how long a deferrable request waits for the other gateways' answers to the same ping.
	maxGrantDeferral = 4 * time.Millisecond
)

// requestArrival describes the message that carried a grant request, and its time by both clocks.
type requestArrival struct {
	isLeaseAllowed bool
	// isRenewal is set if the message answers a ping. Its grants may wait for the next round's frame.
	isRenewal bool
	// isDeferrable is set if every request of such a message is.
	isDeferrable bool
	monotonic    time.Duration
	unixNano     int64
}

// pendingGrant is a request that awaits the confirmation of its claim.
type pendingGrant struct {
	subscriber *subscription
	request    *nodepb.GrantRequest
	arrival    requestArrival
	claim      multiraft.Claim
}

// grantQueue collects the requests of all gateways for one quorum round. A ping makes them all renew at once.
type grantQueue struct {
	mutex   sync.Mutex
	pending []pendingGrant
}

// add reports whether the queue was empty.
func (q *grantQueue) add(pending []pendingGrant) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, pending...)
	return len(q.pending) == len(pending)
}

func (q *grantQueue) takeAll() (pending []pendingGrant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pending, q.pending = q.pending, nil
	return pending
}

// requestGrants has the message's requests confirmed, and returns at once. A request that is not confirmed gets no reply.
func (s *stream) requestGrants(message *nodepb.FollowRequest) {
	hub := s.hub
	arrival := requestArrival{isRenewal: message.GetPingNumber() != 0, monotonic: hub.options.Clock.Monotonic(), unixNano: hub.options.MajorityTime.Read().Earliest}
	arrival.isLeaseAllowed = !hub.probations.isOnProbation(s.gatewayName, arrival.monotonic)
	arrival.isDeferrable = arrival.isRenewal &&
		!slices.ContainsFunc(message.GetGrantRequests(), func(request *nodepb.GrantRequest) bool { return !request.GetIsDeferrable() })
	pending := make([]pendingGrant, 0, len(message.GetGrantRequests()))
	for _, request := range message.GetGrantRequests() {
		if subscriber := s.findSubscription(request.GetShard(), request.GetHolderId()); subscriber != nil {
			claim := subscriber.publisher.term.Claim
			claim.IsComparison, claim.IsDeferrable = hub.options.IsInColdStartWait(request.GetShard()), arrival.isDeferrable
			if term := request.GetWitnessTerm(); term != 0 && term <= claim.Term {
				claim.GatewayStoreID = message.GetWitnessStoreId()
				claim.GatewayStoreIncarnation, claim.LeaderIncarnation = message.GetWitnessIncarnation(), message.GetLeaderIncarnation()
			}
			pending = append(pending, pendingGrant{subscriber, request, arrival, claim})
		}
	}
	switch interval := hub.GetFanOutInterval(); {
	case len(pending) == 0:
	case interval == 0 && arrival.isDeferrable:
		if hub.grants.add(pending) {
			time.AfterFunc(maxGrantDeferral, func() { hub.confirmGrants(hub.grants.takeAll()) })
		}
	case interval == 0:
		hub.confirmGrants(pending)
	case hub.grants.add(pending):
		time.AfterFunc(interval/grantBatchesPerInterval, func() { hub.confirmGrants(hub.grants.takeAll()) })
	}
}

// confirmGrants starts one quorum round for all requests.
func (h *Hub) confirmGrants(pending []pendingGrant) {
	claims := make([]multiraft.Claim, len(pending))
	for index := range pending {
		claims[index] = pending[index].claim
	}
	err := h.options.ConfirmLeadership(claims, func(confirmations []multiraft.Confirmation) {
		h.dispatcher.dispatchAfter(func() {
			for _, confirmation := range confirmations {
				if next := &pending[confirmation.Index]; confirmation.Confirmed {
					next.subscriber.grant(next.request, next.arrival, next.claim.IsComparison)
				}
			}
		})
	})
	if err != nil {
		h.options.Logger.Debug("grant requests dropped", "request_count", len(claims), "error", err)
	}
}
