package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// revokeNativeTokensAhead takes the secrets that have a tombstone. A batch with a rotation also takes those that have an alias, because
// it must not rotate a token that it has revoked.
func (c *writeCall) revokeNativeTokensAhead() error {
	if len(c.secrets) == 0 {
		return nil
	}
	hasRotation := slices.ContainsFunc(c.operations, func(operation *tessalyv1.Operation) bool { return operation.GetRotateToken() != nil })
	searched := c.selectNativeSecrets(func(revocation *secretRevocation) bool {
		return revocation.hasTombstone || hasRotation && revocation.hasAlias()
	})
	return c.revokeNativeTokens(c.selectNativeSecrets(func(revocation *secretRevocation) bool { return revocation.hasTombstone }), searched)
}

// listRevokedAliases returns the secrets whose imported tokens the request has revoked, which shows that the principal may do so.
func (c *writeCall) listRevokedAliases(results []*tessalyv1.WriteResult) []*secretRevocation {
	return c.selectNativeSecrets(func(revocation *secretRevocation) bool {
		return revocation.hasAlias() && results[revocation.index].GetError() == nil
	})
}

// revokeNativeTokensOfAliases follows the request's commit, so that no other shard delays the revocation of an imported token.
func (c *writeCall) revokeNativeTokensOfAliases(secrets []*secretRevocation) {
	err := c.revokeNativeTokens(secrets, secrets)
	for _, revocation := range secrets {
		revocation.nativeErr = cmp.Or(revocation.nativeErr, err)
	}
}

func (c *writeCall) selectNativeSecrets(isSelected func(*secretRevocation) bool) []*secretRevocation {
	return slices.DeleteFunc(slices.Clone(c.secrets), func(revocation *secretRevocation) bool { return !revocation.mayBeNative || !isSelected(revocation) })
}

// revokeNativeTokens revokes the wildcard IDs of blocked, and then the tokens that have a SHA-256 of searched, because the check of a
// native token reads neither a tombstone nor an alias. A failure affects only the operations that it concerns.
func (c *writeCall) revokeNativeTokens(blocked, searched []*secretRevocation) error {
	if len(searched) == 0 {
		return nil
	}
	// A quarter of the timeout is left to the later writes.
	ctx := c.ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/4))
		defer cancel()
	}
	c.revokeWildcardIDs(ctx, blocked)
	byDigest := make(map[token.Digest][]*secretRevocation)
	for _, revocation := range searched {
		digest := revocation.digestID.Digest()
		byDigest[digest] = append(byDigest[digest], revocation)
	}
	ids := c.findNativeTokens(ctx, searched)
	results, err := c.revokeIDs(ids...)
	for position, result := range results {
		for _, revocation := range byDigest[ids[position].Digest()] {
			revocation.nativeUID = max(revocation.nativeUID, result.GetAccountUid())
			// Any writer can issue an ID with the digest of another prefix's imported token.
			if revocation.hasTombstone || result.GetError().GetReason() != tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
				revocation.nativeErr = cmp.Or(revocation.nativeErr, apierror.FromProto(result.GetError()))
			}
		}
	}
	return err
}

// findNativeTokens omits the imported tokens, which the request itself revokes.
func (c *writeCall) findNativeTokens(ctx context.Context, secrets []*secretRevocation) (ids []token.ID) {
	requestedIDs, digests := make(map[token.Digest]string), listDigests(secrets)
	for position, revocation := range secrets {
		requestedIDs[digests[position]] = revocation.request.GetTokenId()
	}
	var passes []*digestPass
	for _, target := range c.gateway.getShards() {
		passes = append(passes, c.gateway.queueDigestSearch(target, digests))
	}
	for _, pass := range passes {
		matches, err := pass.waitForMatches(ctx)
		for _, id := range matches {
			if requestedID, isSearched := requestedIDs[id.Digest()]; isSearched && requestedID != id.String() {
				ids = append(ids, id)
			}
		}
		for _, revocation := range secrets {
			revocation.nativeErr = cmp.Or(revocation.nativeErr, err)
		}
	}
	return ids
}

// revokeWildcardIDs keeps every shard from creating a native token with one of the secrets under the principal's prefixes, so that a
// later search misses none.
func (c *writeCall) revokeWildcardIDs(ctx context.Context, secrets []*secretRevocation) {
	operations, prepared := make([]*tessalyv1.Operation, len(secrets)), make([]registry.Prepared, len(secrets))
	for position, digest := range listDigests(secrets) {
		operations[position], prepared[position].AllShards = buildIDRevocation(digest.BuildWildcardID()), true
	}
	var results []*tessalyv1.WriteResult
	err := c.gateway.checkWildcardsEnforced()
	if err == nil {
		results, err = c.sendIdempotent(ctx, operations, prepared)
	}
	if err != nil {
		results = buildFailedResults(err, len(secrets))
	}
	for position, result := range results {
		secrets[position].nativeErr = apierror.FromProto(result.GetError())
	}
}

// checkWildcardsEnforced fails while a store of an earlier release could lead a shard.
func (g *Gateway) checkWildcardsEnforced() error {
	for _, node := range g.options.Topology.Get().GetNodes() {
		if node.GetStoreId() != 0 && node.GetFormatLevel() < logentry.WildcardFormatLevel {
			return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
				"store=%q has format_level=%d, expected at least %d, and could still issue or restore a native token with this SHA-256; upgrade or remove it",
				node.GetName(), node.GetFormatLevel(), logentry.WildcardFormatLevel)
		}
	}
	return nil
}

func listDigests(revocations []*secretRevocation) []token.Digest {
	digests := make([]token.Digest, len(revocations))
	for position, revocation := range revocations {
		digests[position] = revocation.digestID.Digest()
	}
	return digests
}
