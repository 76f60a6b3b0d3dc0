package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
)

const (
	// maxUnsettledWrites bounds one generation of unsettledWrites.
	maxUnsettledWrites = 1 << 16
	// credentialTagLength is the number of characters of an admin token's public ID that a generated request ID ends with.
	credentialTagLength = 8
)

// unsettledWrites has the request IDs of the client's recent writes that a caller may repeat. The zero value is ready to use,
// and it is safe for concurrent use.
type unsettledWrites struct {
	mutex          sync.Mutex
	older, newer   map[string]writeIdentity
	newerStartTime time.Duration
}

func (u *unsettledWrites) addWrite(now time.Duration, identity writeIdentity) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.newer == nil || len(u.newer) >= maxUnsettledWrites || now-u.newerStartTime >= registry.RetryWindow {
		u.older, u.newer, u.newerStartTime = u.newer, make(map[string]writeIdentity), now
	}
	u.newer[identity.requestID] = identity
}

func (u *unsettledWrites) findWrite(now time.Duration, requestID string) (identity writeIdentity, found bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now-u.newerStartTime >= 2*registry.RetryWindow {
		u.older, u.newer = nil, nil
	}
	if identity, found = u.newer[requestID]; !found {
		identity, found = u.older[requestID]
	}
	return identity, found
}

// writeIdentity is that by which a shard recognizes the repeat of a write: its request ID and its principal.
type writeIdentity struct {
	requestID string
	// adminToken is nil for a certificate.
	adminToken *string
	// isSupplied is false if this call has generated the request ID.
	isSupplied bool
	// isRepeat is set if an earlier call is known to have used the request ID.
	isRepeat bool
	// isOverlapping is set if that call was still running. It records its own outcome.
	isOverlapping bool
	// mayHaveArrived is set once an attempt of this call or an earlier one may have reached a gateway.
	mayHaveArrived bool
}

// runningWrites has the supplied request IDs of the calls that have not returned. The zero value is ready to use.
type runningWrites struct {
	mutex       sync.Mutex
	byRequestID map[string]runningWrite
}

type runningWrite struct {
	adminToken *string
	callCount  int
}

// identifyWrite gives a repeat the admin token of its first call. It fails if it no longer has that, because with another
// token the write would take effect again. If it succeeds, the caller must call finishWrite after recordOutcome.
func (c *Client) identifyWrite(options []WriteOption, hasSuppliedToken bool, operations ...*tessalyv1.Operation) (writeIdentity, *Error) {
	identity := writeIdentity{requestID: getSuppliedRequestID(options), adminToken: getPinnedToken(c.pinAdminToken(context.Background()))}
	if identity.isSupplied = identity.requestID != ""; !identity.isSupplied {
		if identity.requestID = requestid.Generate(operations...); hasSuppliedToken {
			identity.requestID = requestid.RemoveTime(identity.requestID)
		}
		identity.requestID = requestid.AddTag(identity.requestID, computeCredentialTag(identity.adminToken))
		return identity, nil
	}
	if err := requestid.CheckTag(identity.requestID, operations...); err != nil {
		return identity, &Error{Reason: ReasonUnavailable, RequestID: identity.requestID, Message: "not sent, because " + err.Error()}
	}
	// The revocation of one token is idempotent, and must not fail because the first admin token has been revoked.
	needsSamePrincipal := requestid.NeedsDeduplication(operations...)
	isGenerated := requestid.IsGeneratedFor(identity.requestID, operations...)

	c.runningWrites.mutex.Lock()
	defer c.runningWrites.mutex.Unlock()
	earlier, found := c.findEarlierWrite(identity.requestID)
	running, isRunning := c.runningWrites.byRequestID[identity.requestID]
	if identity.isOverlapping = isRunning && !earlier.mayHaveArrived; identity.isOverlapping {
		earlier, found = writeIdentity{adminToken: running.adminToken, mayHaveArrived: true}, true
	}
	if found {
		if identity.isRepeat = earlier.mayHaveArrived; identity.isRepeat && needsSamePrincipal {
			identity.adminToken = earlier.adminToken
		}
	} else if identity.isRepeat = isGenerated; identity.isRepeat {
		if err := requestid.CheckCredential(identity.requestID, computeCredentialTag(identity.adminToken), operations...); err != nil {
			return identity, &Error{Reason: ReasonUnavailable, RequestID: identity.requestID, Message: "not sent, because " + err.Error()}
		}
	}
	identity.mayHaveArrived = identity.isRepeat
	if c.runningWrites.byRequestID == nil {
		c.runningWrites.byRequestID = make(map[string]runningWrite)
	}
	c.runningWrites.byRequestID[identity.requestID] = runningWrite{adminToken: identity.adminToken, callCount: running.callCount + 1}
	return identity, nil
}

// finishWrite removes a call from runningWrites.
func (c *Client) finishWrite(identity writeIdentity) {
	if !identity.isSupplied {
		return
	}
	c.runningWrites.mutex.Lock()
	defer c.runningWrites.mutex.Unlock()
	running := c.runningWrites.byRequestID[identity.requestID]
	if running.callCount--; running.callCount > 0 {
		c.runningWrites.byRequestID[identity.requestID] = running
	} else {
		delete(c.runningWrites.byRequestID, identity.requestID)
	}
}

func getSuppliedRequestID(options []WriteOption) string {
	var settings writeSettings
	for _, option := range options {
		option(&settings)
	}
	return settings.requestID
}

func computeCredentialTag(adminToken *string) string {
	if adminToken == nil {
		return ""
	}
	tokenID, _ := ComputeTokenID(*adminToken) // A malformed token can write nothing.
	return tokenID[max(len(tokenID)-credentialTagLength, 0):]
}

func (i writeIdentity) pinAdminToken(ctx context.Context) context.Context {
	if i.adminToken == nil {
		return ctx
	}
	return context.WithValue(ctx, pinnedTokenKey{}, i.adminToken)
}

// recordOutcome remembers a write whose outcome is unknown, or which a shard has recorded with an admin token and an ID that its caller knows.
// Only a repeat that a shard may have recorded prolongs that, or a revoked admin token would stay in use for as long as the repeats continue.
func (c *Client) recordOutcome(identity writeIdentity, err error) {
	failure, isFailure := errors.AsType[*Error](err)
	if isFailure && failure.isRecorded() && identity.mayHaveArrived && identity.isSupplied && identity.adminToken != nil {
		c.rejectedWrites.addWrite(c.readElapsed(), identity)
		return
	}
	if isFailure && !failure.hasUnknownAttempt {
		if earlier, found := c.findEarlierWrite(identity.requestID); identity.isOverlapping || found && earlier.mayHaveArrived {
			return
		}
	}
	if OutcomeOf(err) == OutcomeUnknown {
		c.unsettledWrites.addWrite(c.readElapsed(), identity)
	} else if err == nil && identity.isSupplied && identity.adminToken != nil {
		c.committedWrites.addWrite(c.readElapsed(), identity)
	}
}

// findEarlierWrite prefers the record of a commit or a rejection, which may follow that of a call that was never sent.
func (c *Client) findEarlierWrite(requestID string) (identity writeIdentity, found bool) {
	if identity, found = c.committedWrites.findWrite(c.readElapsed(), requestID); found {
		return identity, true
	}
	if identity, found = c.rejectedWrites.findWrite(c.readElapsed(), requestID); found {
		return identity, true
	}
	return c.unsettledWrites.findWrite(c.readElapsed(), requestID)
}

// reportUnsentWrite completes the error of a write that failed in the read before it, as that of any other attempt.
func (c *Client) reportUnsentWrite(options []WriteOption, operations []Operation, err error) error {
	messages := make([]*tessalyv1.Operation, len(operations))
	hasSuppliedToken := false
	for index, operation := range operations {
		prepared, _ := operation.prepare() // Only the record that it names matters.
		messages[index], hasSuppliedToken = prepared.message, hasSuppliedToken || prepared.hasSuppliedToken()
	}
	identity, failure := c.identifyWrite(options, hasSuppliedToken, messages...)
	_, err = new(writeState).buildResult(identity, cmp.Or(failure, convertError(err)))
	if failure == nil {
		c.recordOutcome(identity, err)
		c.finishWrite(identity)
	}
	return err
}

// hasSuppliedToken reports whether the operation issues a token that an earlier call may have issued.
func (p preparedOperation) hasSuppliedToken() bool { return p.tokenID != "" && p.secret == "" }
