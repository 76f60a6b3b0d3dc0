package write

import (
	"cmp"
	"context"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// maxWildcardRowsPerRound bounds the wildcard IDs times shards that one request has in progress. They have a revocation's priority,
// and its reservation does not cover them. It is at least token.MaxShardCount.
const maxWildcardRowsPerRound = 8192

// checkNativeTokenOrder rejects a batch that revokes a native token by its SHA-256 and also issues or rotates it, because that
// revocation runs outside the batch's order.
func (c *writeCall) checkNativeTokenOrder() error {
	if len(c.secrets) == 0 {
		return nil
	}
	requestedIDs := mapRequestedIDs(c.selectNativeSecrets(func(*secretRevocation) bool { return true }))
	for index, operation := range c.operations {
		for _, text := range [...]string{operation.GetIssueToken().GetTokenId(), operation.GetRotateToken().GetTokenId(), operation.GetRotateToken().GetNewTokenId()} {
			if text == "" {
				continue
			}
			id, err := token.ParseID(text)
			if requestedID, isRevoked := requestedIDs[id.Digest()]; err == nil && isRevoked && requestedID != text {
				return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
					"operations[%d]: the batch also revokes token_id=%s by imported_sha256, expected its revocation by token_id", index, id)
			}
		}
	}
	return nil
}

// mapRequestedIDs returns, by digest, the IDs that the request itself revokes.
func mapRequestedIDs(secrets []*secretRevocation) map[token.Digest]string {
	requestedIDs := make(map[token.Digest]string, len(secrets))
	for _, revocation := range secrets {
		requestedIDs[revocation.digestID.Digest()] = revocation.request.GetTokenId()
	}
	return requestedIDs
}

func (c *writeCall) revokeNativeTokensOfTombstones() error {
	return c.revokeNativeTokens(c.selectNativeSecrets(func(revocation *secretRevocation) bool { return revocation.hasTombstone }))
}

// listRevokedAliases returns the secrets that revokeNativeTokensOfTombstones has omitted and the request has revoked, which shows that
// the principal may do so. Each has an alias, or a tombstone that was refused ahead of the request and accepted in it.
func (c *writeCall) listRevokedAliases(results []*tessalyv1.WriteResult) []*secretRevocation {
	return c.selectNativeSecrets(func(revocation *secretRevocation) bool {
		return !revocation.hasTombstone && results[revocation.index].GetError() == nil
	})
}

// revokeNativeTokensOfAliases follows the request's commit, so that no other shard delays the revocation of an imported token.
func (c *writeCall) revokeNativeTokensOfAliases(secrets []*secretRevocation) {
	err := c.revokeNativeTokens(secrets)
	for _, revocation := range secrets {
		revocation.nativeErr = cmp.Or(revocation.nativeErr, err)
	}
}

func (c *writeCall) selectNativeSecrets(isSelected func(*secretRevocation) bool) []*secretRevocation {
	return slices.DeleteFunc(slices.Clone(c.secrets), func(revocation *secretRevocation) bool { return !revocation.mayBeNative || !isSelected(revocation) })
}

// revokeNativeTokens revokes the wildcard IDs of the secrets, and then the tokens that have their SHA-256, because the check of a
// native token reads neither a tombstone nor an alias. A failure affects only the operations that it concerns.
func (c *writeCall) revokeNativeTokens(secrets []*secretRevocation) error {
	if len(secrets) == 0 {
		return nil
	}
	c.revokeWildcardIDs(secrets)
	byDigest := make(map[token.Digest][]*secretRevocation)
	for _, revocation := range secrets {
		digest := revocation.digestID.Digest()
		byDigest[digest] = append(byDigest[digest], revocation)
	}
	ids := c.findNativeTokens(secrets)
	results, err := c.revokeIDs(ids...)
	for position, result := range results {
		for _, revocation := range byDigest[ids[position].Digest()] {
			revocation.nativeUID = max(revocation.nativeUID, result.GetAccountUid())
			// Any writer can issue an ID with the digest of another prefix's imported token.
			if !revocation.hasAlias() || result.GetError().GetReason() != tessalyv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED {
				revocation.nativeErr = cmp.Or(revocation.nativeErr, apierror.FromProto(result.GetError()))
			}
		}
	}
	return err
}

// shortenTimeout leaves a quarter of the remaining time to the later steps.
func shortenTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/4))
	}
	return context.WithCancel(ctx)
}

// findNativeTokens omits the imported tokens, which the request itself revokes.
func (c *writeCall) findNativeTokens(secrets []*secretRevocation) (ids []token.ID) {
	ctx, cancel := shortenTimeout(c.ctx)
	defer cancel()
	requestedIDs, digests := mapRequestedIDs(secrets), listDigests(secrets)
	matches, err := c.writer.options.State.FindDigests(ctx, digests)
	for _, id := range matches {
		if requestedID, isSearched := requestedIDs[id.Digest()]; isSearched && requestedID != id.String() {
			ids = append(ids, id)
		}
	}
	for _, revocation := range secrets {
		revocation.nativeErr = cmp.Or(revocation.nativeErr, err)
	}
	return ids
}

// revokeWildcardIDs keeps every shard from creating a native token with one of the secrets under the principal's prefixes, so that a
// later search misses none. The secrets after a failed round get its error.
func (c *writeCall) revokeWildcardIDs(secrets []*secretRevocation) {
	ctx, cancel := shortenTimeout(c.ctx)
	defer cancel()
	var err error
	for round := range slices.Chunk(secrets, maxWildcardRowsPerRound/max(len(c.writer.getShards()), 1)) {
		if err == nil {
			err = c.sendWildcardIDs(ctx, listDigests(round))
		}
		for _, revocation := range round {
			revocation.nativeErr = err
		}
	}
}

func (c *writeCall) sendWildcardIDs(ctx context.Context, digests []token.Digest) error {
	operations, prepared := make([]*tessalyv1.Operation, len(digests)), make([]registry.Prepared, len(digests))
	for position, digest := range digests {
		operations[position], prepared[position].AllShards = buildIDRevocation(digest.BuildWildcardID()), true
	}
	results, err := c.sendIdempotent(ctx, operations, prepared)
	for _, result := range results {
		err = cmp.Or(err, apierror.FromProto(result.GetError()))
	}
	return err
}

func listDigests(revocations []*secretRevocation) []token.Digest {
	digests := make([]token.Digest, len(revocations))
	for position, revocation := range revocations {
		digests[position] = revocation.digestID.Digest()
	}
	return digests
}
