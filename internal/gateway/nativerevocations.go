package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/cluster/topology"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// revokeNativeTokens revokes the tokens that have a SHA-256 of this request, because the check of a native token reads neither a
// tombstone nor an alias. A failure affects only the operations that it concerns.
func (c *writeCall) revokeNativeTokens() error {
	if len(c.secrets) == 0 {
		return nil
	}
	byDigest := make(map[token.Digest][]*secretRevocation)
	for _, revocation := range c.secrets {
		digest := revocation.digestID.Digest()
		byDigest[digest] = append(byDigest[digest], revocation)
	}
	ids := c.findNativeTokens()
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

// findNativeTokens omits the imported tokens, which the request itself revokes. It leaves a quarter of the timeout to the writes.
func (c *writeCall) findNativeTokens() (ids []token.ID) {
	ctx := c.ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/4))
		defer cancel()
	}
	searched := slices.DeleteFunc(slices.Clone(c.secrets), func(revocation *secretRevocation) bool { return !revocation.mayBeNative })
	c.revokeWildcardIDs(ctx, searched)
	requestedIDs := make(map[token.Digest]string)
	searches := c.queueSearches(searched)
	for _, search := range searches {
		for _, revocation := range search.secrets {
			requestedIDs[revocation.digestID.Digest()] = revocation.request.GetTokenId()
		}
	}
	for _, search := range searches {
		matches, err := search.pass.waitForMatches(ctx)
		for _, id := range matches {
			if requestedID, isSearched := requestedIDs[id.Digest()]; isSearched && requestedID != id.String() {
				ids = append(ids, id)
			}
		}
		for _, revocation := range search.secrets {
			revocation.nativeErr = cmp.Or(revocation.nativeErr, err)
		}
	}
	return ids
}

// revokeWildcardIDs keeps every shard from creating a native token whose secret has a tombstone, so that a later search misses none.
// A leader of an earlier release stores the row like that of any unknown ID, and enforces it once it is upgraded.
func (c *writeCall) revokeWildcardIDs(ctx context.Context, secrets []*secretRevocation) {
	access := registry.NewAccess(c.principal)
	if !access.AllowsAll(registry.PermissionRevoke) || topology.ComputeFormatLevel(c.gateway.options.Topology.Get()) < logentry.AliasFormatLevel {
		return
	}
	secrets = slices.DeleteFunc(slices.Clone(secrets), func(revocation *secretRevocation) bool { return !revocation.hasTombstone })
	operations, prepared := make([]*tessalyv1.Operation, len(secrets)), make([]registry.Prepared, len(secrets))
	for position, digest := range listDigests(secrets) {
		operations[position], prepared[position].AllShards = buildIDRevocation(digest.BuildWildcardID()), true
	}
	results, err := c.sendIdempotent(ctx, operations, prepared)
	if err != nil {
		results = buildFailedResults(err, len(secrets))
	}
	for position, result := range results {
		secrets[position].nativeErr = apierror.FromProto(result.GetError())
	}
}

// secretSearch is the search of one shard for some of a request's secrets.
type secretSearch struct {
	pass    *digestPass
	secrets []*secretRevocation
}

// queueSearches searches every shard for each secret that has a tombstone or an alias. With an alias only the shard of its account
// needs a proof of freshness, so that an imported token can be revoked while another shard is down. A secret that has failed waits for none.
func (c *writeCall) queueSearches(secrets []*secretRevocation) (searches []secretSearch) {
	shards := c.gateway.getShards()
	proven, stale := make([][]*secretRevocation, len(shards)), make([][]*secretRevocation, len(shards))
	for _, revocation := range secrets {
		id, _ := token.ParseID(revocation.request.GetTokenId()) // resolveSecrets has written it.
		if id.IsDigestID() && !revocation.hasTombstone {
			continue
		}
		for number, target := range shards {
			if revocation.nativeErr == nil && (revocation.hasTombstone || id.Slot().Shard(uint32(len(shards))) == target.number) {
				proven[number] = append(proven[number], revocation)
			} else {
				stale[number] = append(stale[number], revocation)
			}
		}
	}
	queueAll := func(secretsByShard [][]*secretRevocation, needsProof bool) {
		for number, selected := range secretsByShard {
			if len(selected) > 0 {
				searches = append(searches, secretSearch{c.gateway.queueDigestSearch(shards[number], listDigests(selected), needsProof), selected})
			}
		}
	}
	queueAll(proven, true)
	queueAll(stale, false)
	return searches
}

func listDigests(revocations []*secretRevocation) []token.Digest {
	digests := make([]token.Digest, len(revocations))
	for position, revocation := range revocations {
		digests[position] = revocation.digestID.Digest()
	}
	return digests
}
