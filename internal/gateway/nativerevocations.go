package gateway

import (
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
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

// findNativeTokens omits the imported tokens, which the request itself revokes.
func (c *writeCall) findNativeTokens() (ids []token.ID) {
	shards := c.gateway.getShards()
	tombstones, aliasesByShard := c.listSearchedSecrets(len(shards))
	tombstoneDigests, passes := listDigests(tombstones), make([][]*digestPass, len(shards))
	for number, target := range shards {
		for _, digests := range [...][]token.Digest{tombstoneDigests, listDigests(aliasesByShard[number])} {
			if len(digests) > 0 {
				passes[number] = slices.Compact(append(passes[number], c.gateway.queueDigestSearch(target, digests)))
			}
		}
	}
	requestedIDs := make(map[token.Digest]string)
	for _, revocation := range slices.Concat(append(aliasesByShard, tombstones)...) {
		requestedIDs[revocation.digestID.Digest()] = revocation.request.GetTokenId()
	}
	for number := range shards {
		for _, pass := range passes[number] {
			matches, err := pass.waitForMatches(c.ctx)
			for _, id := range matches {
				if requestedID, isSearched := requestedIDs[id.Digest()]; isSearched && requestedID != id.String() {
					ids = append(ids, id)
				}
			}
			if err != nil {
				for _, revocation := range slices.Concat(tombstones, aliasesByShard[number]) {
					revocation.nativeErr = err
				}
			}
		}
	}
	return ids
}

// listSearchedSecrets returns the secrets that every shard is searched for, and those that one is. A native token that was also
// imported is searched only on the shard of that account, so that the revocation of an imported token needs no other.
func (c *writeCall) listSearchedSecrets(shardCount int) (tombstones []*secretRevocation, aliasesByShard [][]*secretRevocation) {
	aliasesByShard = make([][]*secretRevocation, shardCount)
	for _, revocation := range c.secrets {
		switch id, _ := token.ParseID(revocation.request.GetTokenId()); { // resolveSecrets has written it.
		case !revocation.mayBeNative:
		case revocation.hasTombstone:
			tombstones = append(tombstones, revocation)
		case !id.IsDigestID():
			number := id.Slot().Shard(uint32(shardCount))
			aliasesByShard[number] = append(aliasesByShard[number], revocation)
		}
	}
	return tombstones, aliasesByShard
}

func listDigests(revocations []*secretRevocation) []token.Digest {
	digests := make([]token.Digest, len(revocations))
	for position, revocation := range revocations {
		digests[position] = revocation.digestID.Digest()
	}
	return digests
}
