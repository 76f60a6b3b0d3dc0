package gateway

import (
	"context"
	"iter"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/index"
	"github.com/tessaly/registry/internal/nodepb"
)

// A secret that is not in the registry's format has no slot, so the shard that its digest selects holds an alias: the ID
// of the imported token. An alias is committed before its token and never changes, but a recovery can lose it, and the
// secret can then get a tombstone. So a check or a token's state needs a proof of freshness from that shard too. See
// journal/token-import.md.

// aliasQuery reads an alias with a proof of freshness. It implements freshness.Query.
type aliasQuery struct {
	shard  *shard
	digest token.Digest
	alias  index.Alias
	// onResult is called under the shard's lock and must not block.
	onResult func(isProven bool)
}

// Read implements freshness.Query.
func (q *aliasQuery) Read() freshness.Dependencies {
	q.alias = q.shard.index.LookupAlias(q.digest)
	return q.shard.index.ListAliasDependencies(q.digest)
}

// IsAffectedBy implements freshness.Query.
func (q *aliasQuery) IsAffectedBy(change *index.Change) bool { return change.AffectsAliases() }

// ListSubkeys implements freshness.SubkeyQuery.
func (q *aliasQuery) ListSubkeys(key freshness.Key) iter.Seq[freshness.Key] {
	return q.shard.index.ListSubkeys(key, nil)
}

// Answer implements freshness.Query.
func (q *aliasQuery) Answer(uint64) { q.onResult(true) }

// Refuse implements freshness.Query.
func (q *aliasQuery) Refuse() { q.onResult(false) }

// tryImportedNow is tryNow for a text that is not a native token.
func (c *check) tryImportedNow(text string) bool {
	digest, isImportable := token.ComputeImportedDigest(text)
	// No imported token is an admin token.
	if !isImportable || c.access == nil {
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_MALFORMED)
		return true
	}
	var err error
	if c.shard, err = c.gateway.findShard(digest.Slot()); err != nil {
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, 0)
		return true
	}
	lookup := &aliasQuery{shard: c.shard, digest: digest}
	if !c.shard.tryAnswer(c.arrival, c.sendTime, lookup) {
		c.id, c.awaitsAlias = digest.ID(), true
		return false
	}
	return c.decideWithoutToken(lookup.alias) || c.tryID(lookup.alias.ID)
}

// decideWithoutToken fills the response and returns true unless a current alias leads to a token.
func (c *check) decideWithoutToken(alias index.Alias) bool {
	switch {
	case c.isContradicted():
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, 0)
	case alias.HasTombstone:
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_REVOKED)
	case alias.Exists:
		return false
	case alias.IsQuarantined:
		*c.response = tessalyv1.CheckResponse{Result: tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE, Quarantined: new(true)}
	default:
		c.setResult(tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_MALFORMED)
	}
	return true
}

// submitAlias waits for the alias of a submitted check, and then for its token.
func (c *check) submitAlias() {
	lookup := &aliasQuery{shard: c.shard, digest: c.id.Digest()}
	lookup.onResult = func(isProven bool) {
		switch {
		case !isProven:
			c.Refuse()
		case c.decideWithoutToken(lookup.alias):
			c.onResult(c)
		default:
			// The token may be on the shard whose lock is held.
			go c.submitID(lookup.alias.ID)
		}
	}
	c.shard.submit(c.findWaitingPrincipal(), c.arrival, c.sendTime, lookup)
}

func (c *check) submitID(id token.ID) {
	if c.tryID(id) {
		c.onResult(c)
	} else {
		c.shard.submit(c.findWaitingPrincipal(), c.arrival, c.sendTime, c)
	}
}

// proveAliases returns the alias of each digest, as it was at some instant during the call.
func (g *Gateway) proveAliases(ctx context.Context, digests []token.Digest) ([]index.Alias, error) {
	if len(digests) == 0 {
		return nil, nil
	}
	lookups, proofs, arrival := make([]aliasQuery, len(digests)), make(chan bool, len(digests)), g.readClocks()
	for position, digest := range digests {
		target, err := g.findShard(digest.Slot())
		if err != nil {
			return nil, err
		}
		lookups[position] = aliasQuery{shard: target, digest: digest, onResult: func(isProven bool) { proofs <- isProven }}
		target.submit(connlimit.FromContext(ctx).GetPrincipal(), arrival, 0, &lookups[position])
	}
	for range lookups {
		select {
		case isProven := <-proofs:
			if !isProven {
				return nil, errNotFresh
			}
		case <-ctx.Done():
			return nil, errNotFresh
		}
	}
	aliases := make([]index.Alias, len(lookups))
	for position := range lookups {
		aliases[position] = lookups[position].alias
	}
	return aliases, nil
}

// resolveDigestID returns the ID of the imported token that a digest ID names. It returns the digest ID itself if the
// secret had no alias at some instant during the call.
func (g *Gateway) resolveDigestID(ctx context.Context, digestID token.ID) (token.ID, error) {
	aliases, err := g.proveAliases(ctx, []token.Digest{digestID.Digest()})
	if err != nil || !aliases[0].Exists {
		return digestID, err
	}
	return aliases[0].ID, nil
}

// resolveReadID returns the ID that a read names. Only a principal that may read some token waits for an alias.
func (g *Gateway) resolveReadID(ctx context.Context, request *tessalyv1.GetTokenRequest) (token.ID, error) {
	id, err := registry.SelectTokenID(request.GetTokenId(), request.GetImportedSha256())
	if err != nil || !id.IsDigestID() {
		return id, err
	}
	var principal *nodepb.Principal
	if principal, err = g.Authenticate(ctx); err == nil && request.GetTimesOnly() {
		principal, err = registry.BuildRotationReader(principal)
	}
	if access := registry.NewAccess(principal); err == nil {
		err = access.RequireAny(registry.PermissionRead)
	}
	if err != nil {
		return id, err
	}
	return g.resolveDigestID(ctx, id)
}

// applyTombstones corrects the state of each imported token whose secret has a tombstone. The account's shard lacks that
// revocation if a recovery had lost the alias.
func (g *Gateway) applyTombstones(ctx context.Context, records []*tessalyv1.Token) error {
	var imported []*tessalyv1.Token
	var digests []token.Digest
	for _, record := range records {
		state := record.GetState()
		if !record.GetImported() || state == tessalyv1.RecordState_RECORD_STATE_REVOKED || state == tessalyv1.RecordState_RECORD_STATE_EXPIRED {
			continue
		}
		id, err := token.ParseID(record.GetTokenId())
		if err != nil {
			return err
		}
		imported, digests = append(imported, record), append(digests, id.Digest())
	}
	aliases, err := g.proveAliases(ctx, digests)
	for position, alias := range aliases {
		switch record := imported[position]; {
		case alias.HasTombstone:
			record.State = tessalyv1.RecordState_RECORD_STATE_REVOKED
		case !alias.Exists && alias.IsQuarantined && record.GetState() == tessalyv1.RecordState_RECORD_STATE_ACTIVE:
			record.State = tessalyv1.RecordState_RECORD_STATE_QUARANTINED
		}
	}
	return err
}
