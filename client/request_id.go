package client

import (
	"cmp"
	"context"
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

// unsettledWrites has the request IDs of the client's recent writes with an unknown outcome. The zero value is ready to use,
// and it is safe for concurrent use.
type unsettledWrites struct {
	mutex sync.Mutex
	// older and newer map each ID to the admin token that sent it, which is nil for a certificate.
	older, newer   map[string]*string
	newerStartTime time.Duration
}

func (u *unsettledWrites) addWrite(now time.Duration, requestID string, adminToken *string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.newer == nil || len(u.newer) >= maxUnsettledWrites || now-u.newerStartTime >= registry.RetryWindow {
		u.older, u.newer, u.newerStartTime = u.newer, make(map[string]*string), now
	}
	u.newer[requestID] = adminToken
}

func (u *unsettledWrites) findWrite(now time.Duration, requestID string) (adminToken *string, found bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now-u.newerStartTime >= 2*registry.RetryWindow {
		u.older, u.newer = nil, nil
	}
	if adminToken, found = u.newer[requestID]; !found {
		adminToken, found = u.older[requestID]
	}
	return adminToken, found
}

// writeIdentity is that by which a shard recognizes the repeat of a write: its request ID and its principal.
type writeIdentity struct {
	requestID string
	// adminToken is nil for a certificate.
	adminToken *string
	// isRepeat is set if an earlier call is known to have used the request ID.
	isRepeat bool
}

// identifyWrite gives a repeat the admin token of its first call. It fails if it no longer has that, because with another
// token the write would take effect again.
func (c *Client) identifyWrite(options []WriteOption, operations ...*tessalyv1.Operation) (writeIdentity, *Error) {
	identity := writeIdentity{requestID: getSuppliedRequestID(options), adminToken: getPinnedToken(c.pinAdminToken(context.Background()))}
	if identity.requestID == "" {
		identity.requestID = requestid.AddTag(requestid.Generate(operations...), computeCredentialTag(identity.adminToken))
	} else if adminToken, found := c.unsettledWrites.findWrite(c.readElapsed(), identity.requestID); found {
		identity.adminToken, identity.isRepeat = adminToken, true
	} else if identity.isRepeat = requestid.IsGeneratedFor(identity.requestID, operations...); identity.isRepeat {
		if tag := requestid.GetTag(identity.requestID); tag != "" && tag != computeCredentialTag(identity.adminToken) {
			return identity, &Error{
				Reason: ReasonUnavailable, RequestID: identity.requestID,
				Message: "not sent, because the write began with another admin token, whose ID ends with " + tag + "; repeat it with that token, or read the record",
			}
		}
	}
	return identity, nil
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

// recordOutcome remembers a write whose outcome is unknown.
func (c *Client) recordOutcome(identity writeIdentity, err error) {
	if OutcomeOf(err) == OutcomeUnknown {
		c.unsettledWrites.addWrite(c.readElapsed(), identity.requestID, identity.adminToken)
	}
}

// reportUnsentWrite completes the error of a write that failed in the read before it, as that of any other attempt.
func (c *Client) reportUnsentWrite(options []WriteOption, operations []Operation, err error) error {
	messages := make([]*tessalyv1.Operation, len(operations))
	for index, operation := range operations {
		prepared, _ := operation.prepare() // Only the record that it names matters.
		messages[index] = prepared.message
	}
	identity, failure := c.identifyWrite(options, messages...)
	_, err = new(writeState).buildResult(identity, cmp.Or(failure, convertError(err)))
	return err
}
