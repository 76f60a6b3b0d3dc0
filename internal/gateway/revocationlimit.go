package gateway

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// reservationDivisor makes one reservation a tenth of a second of a principal's rate. A principal with
	// fewer than that many revocations per minute reserves nothing, and is charged for each.
	reservationDivisor = 600
	// reservationLifetime is how long a reservation is kept without a revocation.
	reservationLifetime = time.Second
)

// revocationCredits holds revocations that the gateway has been charged for in advance, by principal. They save
// a busy principal one round trip per revocation. The zero value is ready to use.
type revocationCredits struct {
	mutex       sync.Mutex
	byPrincipal map[string]credit
	// pendingRefills has a channel for each principal whose reservation is in progress, which is closed at its end.
	pendingRefills map[string]chan struct{}
}

type credit struct {
	count       uint32
	expiry      time.Duration
	isRefilling bool
}

// take spends count revocations if the principal has that many. needsRefill tells one caller, once the
// credit is below reservationSize, to call refill if its reservation succeeds, and then finishRefill.
func (c *revocationCredits) take(now time.Duration, principal string, count, reservationSize uint32) (isTaken, needsRefill bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, found := c.byPrincipal[principal]
	if !found {
		// The first revocation reserves nothing, so an occasional one wastes no credit.
		current.expiry = now + reservationLifetime
	}
	if isTaken = current.count >= count && now < current.expiry; isTaken {
		current.count, current.expiry = current.count-count, now+reservationLifetime
	}
	needsRefill = found && !current.isRefilling && current.count < reservationSize && c.pendingRefills[principal] == nil
	if needsRefill {
		if c.pendingRefills == nil {
			c.pendingRefills = make(map[string]chan struct{})
		}
		c.pendingRefills[principal] = make(chan struct{})
	}
	current.isRefilling = current.isRefilling || needsRefill
	c.store(principal, current)
	return isTaken, needsRefill
}

func (c *revocationCredits) refill(now time.Duration, principal string, count uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.store(principal, credit{count: c.byPrincipal[principal].count + count, expiry: now + reservationLifetime})
}

func (c *revocationCredits) finishRefill(principal string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.pendingRefills[principal])
	delete(c.pendingRefills, principal)
}

// waitForRefill returns true once the principal's reservation in progress has ended. It returns false if there
// is none, or if ctx ends first.
func (c *revocationCredits) waitForRefill(ctx context.Context, principal string) bool {
	c.mutex.Lock()
	finished := c.pendingRefills[principal]
	c.mutex.Unlock()
	if finished == nil {
		return false
	}
	select {
	case <-finished:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *revocationCredits) store(principal string, value credit) {
	if c.byPrincipal == nil {
		c.byPrincipal = make(map[string]credit)
	}
	c.byPrincipal[principal] = value
}

func (c *revocationCredits) removeExpired(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.byPrincipal, func(_ string, value credit) bool { return now >= value.expiry })
}

// revocationLimiter enforces each principal's limit on revocations. It is safe for concurrent use.
type revocationLimiter struct {
	router  *router
	credits revocationCredits
}

// chargeCredit debits the caller's rate limit for the revocations among the operations if that needs no wait. Otherwise it
// returns their count, for chargeWithoutCredit.
func (l *revocationLimiter) chargeCredit(ctx context.Context, principal *nodepb.Principal, operations []*tessalyv1.Operation) (count uint32) {
	for _, operation := range operations {
		if registry.IsRevocation(operation) {
			count++
		}
	}
	if count == 0 || principal.GetOperator() {
		return 0
	}
	// The leader rejects each revocation of a caller without the permission.
	access, reservationSize := registry.NewAccess(principal), principal.GetRevocationsPerMinute()/reservationDivisor
	if !access.AllowsAny(registry.PermissionRevoke) || reservationSize > 0 && l.takeCredit(ctx, principal, count, reservationSize) {
		return 0
	}
	return count
}

// chargeWithoutCredit prefers a reservation in progress, which takes no longer than a call. One call per revocation would
// overload a slow leader.
func (l *revocationLimiter) chargeWithoutCredit(ctx context.Context, principal *nodepb.Principal, count uint32) error {
	reservationSize := principal.GetRevocationsPerMinute() / reservationDivisor
	if count <= reservationSize && l.credits.waitForRefill(ctx, principal.GetName()) && l.takeCredit(ctx, principal, count, reservationSize) {
		return nil
	}
	return l.chargeLeader(ctx, principal, count)
}

func (l *revocationLimiter) takeCredit(ctx context.Context, principal *nodepb.Principal, count, reservationSize uint32) bool {
	isTaken, needsRefill := l.credits.take(l.router.options.Clock.Monotonic(), principal.GetName(), count, reservationSize)
	if needsRefill {
		go l.reserveRevocations(context.WithoutCancel(ctx), principal, reservationSize)
	}
	return isTaken
}

// reserveRevocations leaves the credit to expire if it fails, which also delays the next attempt.
func (l *revocationLimiter) reserveRevocations(ctx context.Context, principal *nodepb.Principal, count uint32) {
	defer l.credits.finishRefill(principal.GetName())
	if l.chargeLeader(ctx, principal, count) == nil {
		l.credits.refill(l.router.options.Clock.Monotonic(), principal.GetName(), count)
	}
}

// chargeLeader debits the limit at the one shard that keeps it, so that it does not multiply with the
// number of gateways or shards.
func (l *revocationLimiter) chargeLeader(ctx context.Context, principal *nodepb.Principal, count uint32) error {
	target, err := l.router.findShard(token.SlotOf(principal.GetName()))
	if err != nil {
		return err
	}
	var response *nodepb.ChargeRevocationsResponse
	err = l.router.callLeader(ctx, target, func(ctx context.Context, client nodepb.ShardServiceClient) (err error) {
		response, err = client.ChargeRevocations(ctx, &nodepb.ChargeRevocationsRequest{Shard: target.number, Principal: principal, Count: count})
		return err
	})
	return cmp.Or(err, apierror.FromProto(response.GetError()))
}
