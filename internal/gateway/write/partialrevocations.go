package write

import (
	"slices"
	"sync"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// runResolution runs a step that needs the shards of some operations before the request can be sent to any. If one of them is
// unavailable, the request fails, but the tokens that it revokes on other shards must not stay valid. Their revocations are
// idempotent, so they commit without the request ID, and a repeat runs them again. See journal/bug-unavailable-shard-blocked-a-batchs-revocations.md.
func (c *writeCall) runResolution(step func() error) error {
	revokesToken := func(operation *tessalyv1.Operation) bool { return operation.GetRevokeToken() != nil }
	if !slices.ContainsFunc(c.operations, revokesToken) || len(c.operations) == 1 && len(c.listSearchedSecrets()) == 0 {
		return step()
	}
	requestContext := c.ctx
	stepContext, cancel := shortenTimeout(requestContext)
	defer cancel()
	c.ctx = stepContext
	err := step()
	c.ctx = requestContext
	if apierror.ReasonOf(err) != tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE || c.ctx.Err() != nil {
		return err
	}
	hasTimedOut := stepContext.Err() != nil
	// A request that may be rejected as a whole must have no effect. One that has been charged has passed these checks.
	if isValid := c.isCharged || c.checkNativeTokenOrder() == nil && c.validateCopies() == nil; isValid && c.chargeRevocations() == nil {
		c.revokeAvailableTokens()
	}
	if hasTimedOut {
		// The step may only be long, and the Go client of 61c3ceb4 raises the timeout of its attempts only after one has expired.
		<-c.ctx.Done()
	}
	return err
}

// revokeAvailableTokens revokes the IDs that the request is known to name, and those that have one of its SHA-256 digests.
func (c *writeCall) revokeAvailableTokens() {
	namedIDs, issuingSlots := c.listIndependentRevocations()
	var foundIDs []token.ID
	var search sync.WaitGroup
	if secrets := c.listSearchedSecrets(); len(secrets) > 0 {
		// Both can wait for the unavailable shard.
		search.Go(func() { foundIDs, _ = c.findNativeTokens(secrets) })
	}
	ctx, cancel := shortenTimeout(c.ctx)
	defer cancel()
	// The request's result is UNAVAILABLE whatever these return.
	_, _ = c.revokeIDs(ctx, namedIDs...)
	search.Wait()
	_, _ = c.revokeIDs(c.ctx, slices.DeleteFunc(foundIDs, func(id token.ID) bool { return issuingSlots[id.Slot()] || c.isCallerToken(id) })...)
}

func (c *writeCall) listSearchedSecrets() []*secretRevocation {
	return c.selectNativeSecrets(func(*secretRevocation) bool { return true })
}

// listIndependentRevocations omits a revocation that follows an issuance or a rotation in its slot, and so possibly on its account,
// because it could change that one's result. It also omits the caller's own token, which the repeat needs. issuingSlots has the
// slots of all issuances and rotations.
func (c *writeCall) listIndependentRevocations() (ids []token.ID, issuingSlots map[token.Slot]bool) {
	isOmitted := make(map[int]bool)
	for _, revocation := range c.secrets {
		isOmitted[revocation.index] = revocation.hasTombstone || revocation.isUnavailable
	}
	issuingSlots = make(map[token.Slot]bool)
	for index, slot := range listTargetSlots(c.operations) {
		if operation := c.operations[index]; operation.GetIssueToken() != nil || operation.GetRotateToken() != nil {
			issuingSlots[slot] = true
		} else if id, err := token.ParseID(operation.GetRevokeToken().GetTokenId()); err == nil && !issuingSlots[slot] && !isOmitted[index] && !c.isCallerToken(id) {
			ids = append(ids, id)
		}
	}
	return ids, issuingSlots
}

func (c *writeCall) isCallerToken(id token.ID) bool {
	return c.principal.GetName() == registry.TokenPrincipalPrefix+id.String()
}
