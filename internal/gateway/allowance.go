package gateway

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/apierror"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/registry"
	"github.com/tessaly/registry/internal/token"
)

const (
	// reservationDivisor makes one reservation a tenth of a second of a principal's rate. A principal with
	// fewer than that many revocations per minute reserves nothing, and is charged for each.
	reservationDivisor = 600
	// reservationLifetime is how long a reservation is kept without a revocation.
	reservationLifetime = time.Second
)

// allowances holds revocations that the gateway has been charged for in advance, by principal. They save
// a busy principal one round trip per revocation. The zero value is ready to use.
type allowances struct {
	mutex       sync.Mutex
	byPrincipal map[string]allowance
	// pendingRefills has a channel for each principal whose reservation is in progress, which is closed at its end.
	pendingRefills map[string]chan struct{}
}

type allowance struct {
	count       uint32
	expiry      time.Duration
	isRefilling bool
}

// take spends count revocations if the principal has that many. needsRefill tells one caller, once the
// allowance is below reservationSize, to call refill if its reservation succeeds, and then finishRefill.
func (a *allowances) take(now time.Duration, principal string, count, reservationSize uint32) (isTaken, needsRefill bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current, found := a.byPrincipal[principal]
	if !found {
		// The first revocation reserves nothing, so an occasional one wastes no allowance.
		current.expiry = now + reservationLifetime
	}
	if isTaken = current.count >= count && now < current.expiry; isTaken {
		current.count, current.expiry = current.count-count, now+reservationLifetime
	}
	needsRefill = found && !current.isRefilling && current.count < reservationSize && a.pendingRefills[principal] == nil
	if needsRefill {
		if a.pendingRefills == nil {
			a.pendingRefills = make(map[string]chan struct{})
		}
		a.pendingRefills[principal] = make(chan struct{})
	}
	current.isRefilling = current.isRefilling || needsRefill
	a.store(principal, current)
	return isTaken, needsRefill
}

func (a *allowances) refill(now time.Duration, principal string, count uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.store(principal, allowance{count: a.byPrincipal[principal].count + count, expiry: now + reservationLifetime})
}

func (a *allowances) finishRefill(principal string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	close(a.pendingRefills[principal])
	delete(a.pendingRefills, principal)
}

// waitForRefill returns true once the principal's reservation in progress has ended. It returns false if there
// is none, or if ctx ends first.
func (a *allowances) waitForRefill(ctx context.Context, principal string) bool {
	a.mutex.Lock()
	finished := a.pendingRefills[principal]
	a.mutex.Unlock()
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

func (a *allowances) store(principal string, value allowance) {
	if a.byPrincipal == nil {
		a.byPrincipal = make(map[string]allowance)
	}
	a.byPrincipal[principal] = value
}

func (a *allowances) removeExpired(now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.byPrincipal, func(_ string, value allowance) bool { return now >= value.expiry })
}

// chargeRevocations debits the caller's rate limit for the revocations among the operations.
func (g *Gateway) chargeRevocations(ctx context.Context, principal *nodepb.Principal, operations []*tessalyv1.Operation) error {
	var count uint32
	for _, operation := range operations {
		if registry.IsRevocation(operation) {
			count++
		}
	}
	// The leader rejects each revocation of a caller without the permission.
	if access := registry.NewAccess(principal); count == 0 || principal.GetOperator() || !access.AllowsAny(registry.PermissionRevoke) {
		return nil
	}
	if reservationSize := principal.GetRevocationsPerMinute() / reservationDivisor; reservationSize > 0 {
		// Waiting for a reservation takes no longer than a call. One call per revocation would overload a slow leader.
		if g.takeAllowance(ctx, principal, count, reservationSize) ||
			count <= reservationSize && g.allowances.waitForRefill(ctx, principal.GetName()) && g.takeAllowance(ctx, principal, count, reservationSize) {
			return nil
		}
	}
	return g.chargeLeader(ctx, principal, count)
}

func (g *Gateway) takeAllowance(ctx context.Context, principal *nodepb.Principal, count, reservationSize uint32) bool {
	isTaken, needsRefill := g.allowances.take(g.options.Clock.Monotonic(), principal.GetName(), count, reservationSize)
	if needsRefill {
		go g.reserveRevocations(context.WithoutCancel(ctx), principal, reservationSize)
	}
	return isTaken
}

// reserveRevocations leaves the allowance to expire if it fails, which also delays the next attempt.
func (g *Gateway) reserveRevocations(ctx context.Context, principal *nodepb.Principal, count uint32) {
	defer g.allowances.finishRefill(principal.GetName())
	if g.chargeLeader(ctx, principal, count) == nil {
		g.allowances.refill(g.options.Clock.Monotonic(), principal.GetName(), count)
	}
}

// chargeLeader debits the limit at the one shard that keeps it, so that it does not multiply with the
// number of gateways or shards.
func (g *Gateway) chargeLeader(ctx context.Context, principal *nodepb.Principal, count uint32) error {
	target, err := g.findShard(token.SlotOf(principal.GetName()))
	if err != nil {
		return err
	}
	var response *nodepb.ChargeRevocationsResponse
	err = g.callLeader(ctx, target, func(ctx context.Context, client nodepb.ShardServiceClient) (err error) {
		response, err = client.ChargeRevocations(ctx, &nodepb.ChargeRevocationsRequest{Shard: target.number, Principal: principal, Count: count})
		return err
	})
	return cmp.Or(err, apierror.FromProto(response.GetError()))
}
