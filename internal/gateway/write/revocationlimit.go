package write

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
	"github.com/tessaly/registry/internal/nodepb"
)

const (
	// reservationDivisor makes one reservation a tenth of a second of a principal's rate. A principal with
	// fewer than that many revocations per minute reserves nothing, and is charged for each.
	reservationDivisor = 600
	// reservationLifetime is how long a reservation is kept without a revocation.
	reservationLifetime = time.Second
	// chargeTimeout is how long a leader may take to charge a principal before another store is asked.
	chargeTimeout = 2 * time.Second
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
	writer  *Writer
	credits revocationCredits
	// paid has the requests that this gateway has charged. The stores have those of the other gateways.
	paid requestid.RecentSet
}

// revocationCharge is what a request owes to the limit.
type revocationCharge struct {
	count uint32
	// digest is the same for each attempt of the request, of which only the first is charged. It is nil for a reservation.
	digest []byte
}

// computeRevocationCharge hashes the targets, and not the request's fingerprint, whose collisions a caller can construct.
func computeRevocationCharge(principal *nodepb.Principal, requestID string, operations []*tessalyv1.Operation) (charge revocationCharge) {
	digest := sha256.New()
	fmt.Fprintln(digest, principal.GetName(), requestID)
	for _, operation := range operations {
		if !registry.IsRevocation(operation) {
			continue
		}
		target := []byte(operation.GetRotateToken().GetTokenId())
		if operation.GetRotateToken() == nil {
			target, _ = operation.MarshalVT() // A decoded message can be encoded.
		}
		fmt.Fprintf(digest, "%d:%s", len(target), target)
		charge.count++
	}
	charge.digest = digest.Sum(nil)
	return charge
}

// chargeCredit debits the caller's rate limit for the revocations among the operations if that needs no wait. Otherwise it
// returns their charge, for chargeWithoutCredit.
func (l *revocationLimiter) chargeCredit(ctx context.Context, principal *nodepb.Principal, requestID string, operations []*tessalyv1.Operation) revocationCharge {
	if principal.GetOperator() || !slices.ContainsFunc(operations, registry.IsRevocation) {
		return revocationCharge{}
	}
	access, charge, now := registry.NewAccess(principal), computeRevocationCharge(principal, requestID, operations), l.writer.options.Clock.Monotonic()
	// The leader rejects each revocation of a caller without the permission.
	if !access.AllowsAny(registry.PermissionRevoke) || l.paid.Contains(now, charge.digest) {
		return revocationCharge{}
	}
	if reservationSize := principal.GetRevocationsPerMinute() / reservationDivisor; reservationSize > 0 && l.takeCredit(ctx, principal, charge.count, reservationSize) {
		l.paid.Add(now, charge.digest)
		return revocationCharge{}
	}
	return charge
}

// chargeWithoutCredit prefers a reservation in progress, which takes no longer than a call. One call per revocation would
// overload a slow leader.
func (l *revocationLimiter) chargeWithoutCredit(ctx context.Context, principal *nodepb.Principal, charge revocationCharge) error {
	reservationSize := principal.GetRevocationsPerMinute() / reservationDivisor
	if charge.count > reservationSize || !l.credits.waitForRefill(ctx, principal.GetName()) || !l.takeCredit(ctx, principal, charge.count, reservationSize) {
		if err := l.chargeLeader(ctx, principal, charge); err != nil {
			return err
		}
	}
	l.paid.Add(l.writer.options.Clock.Monotonic(), charge.digest)
	return nil
}

func (l *revocationLimiter) takeCredit(ctx context.Context, principal *nodepb.Principal, count, reservationSize uint32) bool {
	isTaken, needsRefill := l.credits.take(l.writer.options.Clock.Monotonic(), principal.GetName(), count, reservationSize)
	if needsRefill {
		go l.reserveRevocations(context.WithoutCancel(ctx), principal, reservationSize)
	}
	return isTaken
}

// reserveRevocations leaves the credit to expire if it fails, which also delays the next attempt.
func (l *revocationLimiter) reserveRevocations(ctx context.Context, principal *nodepb.Principal, count uint32) {
	defer l.credits.finishRefill(principal.GetName())
	if l.chargeLeader(ctx, principal, revocationCharge{count: count}) == nil {
		l.credits.refill(l.writer.options.Clock.Monotonic(), principal.GetName(), count)
	}
}

// chargeLeader debits the limit at the leader of the principal's shard, so that it does not multiply with the number
// of gateways or shards. The stores share the debts, so another shard's leader can replace that one.
func (l *revocationLimiter) chargeLeader(ctx context.Context, principal *nodepb.Principal, charge revocationCharge) error {
	first, err := l.writer.findShard(token.SlotOf(principal.GetName()))
	if err != nil {
		return err
	}
	attempts := l.writer.options.Leaders.NewCall(ctx, first.number)
	defer attempts.Close()
	for failed := []*routing.Endpoint(nil); ; {
		target, leader := l.findChargingLeader(first, failed)
		if leader == nil {
			// No store is left to try, so the call ends or waits as one to the principal's shard would.
			if _, err := attempts.FindRoute(); err != nil {
				return err
			} else if err := attempts.WaitForRetry(); err != nil {
				return err
			}
			failed = nil
			continue
		}
		response, err := sendCharge(attempts.GetContext(), leader, &nodepb.ChargeRevocationsRequest{Shard: target.number, Principal: principal, Count: charge.count, RequestDigest: charge.digest})
		if isFinal, err := attempts.RecordAttempt(err); isFinal {
			return cmp.Or(err, apierror.FromProto(response.GetError()))
		}
		failed = append(failed, leader.Endpoint)
	}
}

// findChargingLeader returns the first shard from first on, cyclically, whose leader is known and not among failed.
func (l *revocationLimiter) findChargingLeader(first *shard, failed []*routing.Endpoint) (*shard, *routing.Route) {
	shards := l.writer.getShards()
	for offset := range shards {
		candidate := shards[(int(first.number)+offset)%len(shards)]
		if leader, _, isCutOff := l.writer.options.Leaders.FindLeader(candidate.number); leader != nil && !isCutOff && !slices.Contains(failed, leader.Endpoint) {
			return candidate, leader
		}
	}
	return nil, nil
}

// sendCharge cancels the call after chargeTimeout, which unlike a deadline allows a further attempt.
func sendCharge(ctx context.Context, leader *routing.Route, request *nodepb.ChargeRevocationsRequest) (response *nodepb.ChargeRevocationsResponse, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(chargeTimeout, cancel).Stop()
	err = leader.Call(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = nodepb.NewShardServiceClient(connection).ChargeRevocations(ctx, request)
		return err
	})
	return response, err
}
