package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/transport"
)

const (
	// leaderTimeout bounds a call to a shard's leader, with its retries.
	leaderTimeout = 10 * time.Second
	// leaderRetryInterval is the wait before a store that refused is asked again.
	leaderRetryInterval = 25 * time.Millisecond
	// maxHeldRetryInterval ends the growth of that wait for an issuance that a prefix revocation holds.
	maxHeldRetryInterval = 250 * time.Millisecond
)

var (
	errNotFresh = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the gateway cannot prove that its state is current: it is loading, has no contact with a majority, a recovery has quarantined the token, or the clocks disagree on its expiry")
	errStopping = apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the gateway is stopping")
)

// router finds the shard of a slot, and the stores that serve it. It is safe for concurrent use.
type router struct {
	options Options
	// stopped is closed once every shard has stopped serving.
	stopped chan struct{}
	// shards is empty until the first topology arrives.
	shards atomic.Pointer[[]*shard]
	// sessions maps store IDs to sessions. The map is replaced, never modified.
	sessions atomic.Pointer[map[uint64]*session]
}

func (r *router) findShard(slot token.Slot) (*shard, error) {
	shards := r.getShards()
	if len(shards) == 0 {
		return nil, errNotFresh
	}
	return shards[slot.Shard(uint32(len(shards)))], nil
}

// listReplicas returns the responsive stores that should have the shard: those of the gateway's zone
// first, then the leader.
func (r *router) listReplicas(target *shard) []*session {
	var replicas []*session
	var leader *session
	if current := target.leader.Load(); current != nil && current.session.isResponsive() {
		leader = current.session
		replicas = append(replicas, leader)
	}
	sessions := r.getSessions()
	for _, storeID := range r.options.Topology.Get().GetShards()[target.number].GetStoreIds() {
		if replica := sessions[storeID]; replica != nil && replica != leader && replica.isResponsive() {
			replicas = append(replicas, replica)
		}
	}
	computeDistance := func(replica *session) int {
		if replica.zone == r.options.Zone {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(replicas, func(left, right *session) int { return cmp.Compare(computeDistance(left), computeDistance(right)) })
	return replicas
}

// callLeader is callLeaderConnection for a call of the shard service.
func (r *router) callLeader(ctx context.Context, target *shard, call func(context.Context, nodepb.ShardServiceClient) error) error {
	return r.callLeaderConnection(ctx, target, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		return call(ctx, nodepb.NewShardServiceClient(connection))
	})
}

// callLeaderConnection is leaderCall.run for a unary call.
func (r *router) callLeaderConnection(ctx context.Context, target *shard, call func(context.Context, grpc.ClientConnInterface) error) error {
	attempts := r.newLeaderCall(ctx, target)
	defer attempts.cancel()
	return attempts.run(func(ctx context.Context, leader *route) error { return leader.call(ctx, call) })
}

// leaderCall is the attempts of one call to a shard's leader. They must not overlap.
type leaderCall struct {
	router *router
	target *shard
	// ctx ends within leaderTimeout. cancel must follow the last attempt.
	ctx    context.Context
	cancel context.CancelFunc
	// leaderFound is closed once the result of findRoute is outdated.
	leaderFound <-chan struct{}
	// lastErr is nil until an attempt has failed.
	lastErr error
	// heldCount counts the attempts that registry.ErrIssuanceHeld has ended.
	heldCount int
}

func (r *router) newLeaderCall(ctx context.Context, target *shard) leaderCall {
	call := leaderCall{router: r, target: target, ctx: ctx, cancel: func() {}}
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > leaderTimeout {
		call.ctx, call.cancel = context.WithTimeout(ctx, leaderTimeout)
	}
	return call
}

// run calls attempt with the shard's leader, and again after each UNAVAILABLE or change of leader, so attempt must be
// safe to repeat. It fails with reason OVERLOADED only if no attempt can have had an effect; every other failure has
// reason UNAVAILABLE.
func (c *leaderCall) run(attempt func(context.Context, *route) error) error {
	for mustWait := c.lastErr != nil; ; mustWait = true {
		if mustWait {
			if err := c.waitForRetry(); err != nil {
				return err
			}
		}
		leader, err := c.findRoute()
		if err != nil {
			return err
		}
		if leader != nil {
			if isFinal, err := c.recordAttempt(attempt(c.ctx, leader)); isFinal {
				return err
			}
		}
	}
}

// findRoute returns neither a route nor an error while a leader may still be found.
func (c *leaderCall) findRoute() (leader *route, err error) {
	var isCutOff bool
	if leader, c.leaderFound, isCutOff = c.target.findLeader(c.router.readClocks()); isCutOff {
		return nil, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "shard %d has no leader that this gateway can reach", c.target.number)
	}
	return leader, nil
}

// recordAttempt returns the call's result if no attempt may follow.
func (c *leaderCall) recordAttempt(err error) (isFinal bool, result error) {
	switch code := status.Code(err); {
	case code == codes.OK:
		return true, nil
	case code == codes.ResourceExhausted && c.lastErr == nil:
		return true, apierror.NewShardOverloaded(c.target.number, status.Convert(err).Message())
	case code != codes.Unavailable && code != codes.Canceled:
		return true, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "call to the leader of shard %d failed: %v", c.target.number, err)
	}
	if c.lastErr = err; strings.HasSuffix(err.Error(), registry.ErrIssuanceHeld.Error()) {
		c.heldCount++
	}
	return false, nil
}

// computeRetryDelay grows only for a held issuance, whose leader evaluates every attempt.
func (c *leaderCall) computeRetryDelay() time.Duration {
	return min(time.Duration(max(c.heldCount, 1))*leaderRetryInterval, maxHeldRetryInterval)
}

func (c *leaderCall) waitForRetry() error {
	select {
	case <-c.leaderFound:
		return nil
	case <-time.After(c.computeRetryDelay()):
		return nil
	case <-c.router.stopped:
		return errStopping
	case <-c.ctx.Done():
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "no leader of shard %d answered in time: %v", c.target.number, cmp.Or(c.lastErr, c.ctx.Err()))
	}
}

// route carries calls to a leader until the gateway abandons them, which it does when another leader is
// found or grants stop arriving: a paused or isolated store never answers.
type route struct {
	session    *session
	abandoned  context.Context
	abandon    context.CancelFunc
	createTime time.Time
}

func newRoute(target *session) *route {
	abandoned, abandon := context.WithCancel(context.Background())
	return &route{session: target, abandoned: abandoned, abandon: abandon, createTime: time.Now()}
}

func (r *route) call(ctx context.Context, call func(context.Context, grpc.ClientConnInterface) error) error {
	connection, err := r.session.gateway.options.Dialer.DialStore(r.session.storeID, transport.LaneRequest)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.abandoned, cancel)()
	return call(ctx, connection)
}

func (r *router) getShards() []*shard { return *r.shards.Load() }

func (r *router) getSessions() map[uint64]*session { return *r.sessions.Load() }

func (r *router) readClocks() freshness.Instant {
	return freshness.Instant{Monotonic: r.options.Clock.Monotonic(), Wall: r.options.Clock.UnixNano()}
}

// isPreferred reports whether a majority of the zones has a store that is in contact with the gateway and does not have it
// on probation. Otherwise its checks and writes are likely to be slower than another gateway's.
func (r *router) isPreferred() bool {
	isPromptByZone, promptCount := make(map[string]bool), 0
	for _, followed := range r.getSessions() {
		isPromptByZone[followed.zone] = isPromptByZone[followed.zone] || followed.hasMessageWithin(contactTimeout) && !followed.isOnProbation.Load()
	}
	for _, isPrompt := range isPromptByZone {
		if isPrompt {
			promptCount++
		}
	}
	return 2*promptCount > len(isPromptByZone)
}
