package gateway

import (
	"context"

	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// secretRevocation is a revocation that names a secret.
type secretRevocation struct {
	request  *tessalyv1.RevokeTokenRequest
	digestID token.ID
	// index is that of the operation in its request.
	index int
}

func listSecretRevocations(operations []*tessalyv1.Operation) (revocations []secretRevocation) {
	for index, operation := range operations {
		request := operation.GetRevokeToken()
		if request == nil {
			continue
		}
		// PrepareOperation reports an error.
		if digestID, err := registry.SelectTokenID(request.GetTokenId(), request.GetImportedSha256()); err == nil && digestID.IsDigestID() {
			revocations = append(revocations, secretRevocation{request, digestID, index})
		}
	}
	return revocations
}

// resolveSecrets rewrites each revocation to name the imported token's ID, if the secret has an alias, and otherwise
// its digest ID. It returns the latter. A stale alias may be one that a recovery lost, so each needs a proof.
func (g *Gateway) resolveSecrets(ctx context.Context, revocations []secretRevocation) (unresolved []secretRevocation, err error) {
	digests := make([]token.Digest, len(revocations))
	for position, revocation := range revocations {
		digests[position] = revocation.digestID.Digest()
	}
	aliases, err := g.proveAliases(ctx, digests)
	for position, alias := range aliases {
		revocation, id := revocations[position], alias.ID
		if !alias.Exists || alias.HasTombstone {
			id, unresolved = revocation.digestID, append(unresolved, revocation)
		}
		revocation.request.TokenId, revocation.request.ImportedSha256 = id.String(), ""
	}
	return unresolved, err
}

// matchEarlierResolution undoes resolveSecrets if an earlier attempt of the batch was refused its tombstones, and the secrets have
// been imported since. The shards recognize the repeat only in that form. An operator is refused none.
func (c *writeCall) matchEarlierResolution(revocations []secretRevocation) {
	if len(c.operations) == 1 || !c.hasSuppliedID || c.principal.GetOperator() || !c.findOtherFingerprint(registry.ComputeFingerprint(c.operations)) {
		return
	}
	resolvedIDs := make([]string, len(revocations))
	for position, revocation := range revocations {
		resolvedIDs[position], revocation.request.TokenId = revocation.request.TokenId, revocation.digestID.String()
	}
	if c.findOtherFingerprint(registry.ComputeFingerprint(c.operations)) {
		for position, revocation := range revocations {
			revocation.request.TokenId = resolvedIDs[position]
		}
	}
}

// validateBeforeTombstones runs every check that can reject the request as a whole, because the tombstones of its
// unresolved secrets commit before the rest of it.
func (c *writeCall) validateBeforeTombstones(unresolved []secretRevocation) error {
	// The fingerprint may change once more, and needs the operations unprepared.
	copies := proto.CloneOf(&tessalyv1.BatchWriteRequest{Operations: c.operations}).GetOperations()
	prepared, err := c.prepareOperations(copies, c.gateway.readWriteTime())
	if err != nil {
		return err
	}
	if _, err := c.split(copies, prepared); err != nil {
		return err
	}
	c.fingerprint = registry.ComputeFingerprint(c.operations)
	if err := c.checkLifetimesOf(copies); err != nil {
		return err
	}
	if rejection := c.checkRequestID(); rejection != nil {
		// A concurrent attempt of this request has another fingerprint if it has seen a new alias.
		if remaining, err := c.gateway.resolveSecrets(c.ctx, unresolved); err != nil || len(remaining) < len(unresolved) {
			return errNotFresh
		}
		return rejection
	}
	return c.chargeRevocations()
}

// settleSecrets writes the tombstone of each secret or, if the shard has its alias, rewrites the revocation to name the
// imported token. Either fact is permanent, so every attempt of a request then sends the same operations. A tombstone that
// is refused stays in the request, and is refused there again.
func (c *writeCall) settleSecrets(revocations []secretRevocation) error {
	operations, prepared := make([]*tessalyv1.Operation, len(revocations)), make([]registry.Prepared, len(revocations))
	for position, revocation := range revocations {
		tombstone := &tessalyv1.RevokeTokenRequest{TokenId: revocation.digestID.String()}
		operations[position], prepared[position].Slot = &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: tombstone}}, revocation.digestID.Slot()
	}
	results, err := c.sendIdempotent(c.ctx, operations, prepared)
	var imported []secretRevocation
	c.tombstoneResults = make(map[int]*tessalyv1.WriteResult)
	for position, result := range results {
		switch result.GetError().GetReason() {
		case tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
			c.tombstoneResults[revocations[position].index] = result
		case tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
			return apierror.FromProto(result.GetError())
		case tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED:
			err = apierror.FromProto(result.GetError())
		case tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS:
			imported = append(imported, revocations[position])
		default:
		}
	}
	if err == nil {
		_, err = c.gateway.resolveSecrets(c.ctx, imported)
	}
	return err
}

// reportTombstones keeps a request from being reported as rejected where its tombstones have committed.
func (c *writeCall) reportTombstones(results []*tessalyv1.WriteResult, err error) error {
	if err != nil && len(c.tombstoneResults) > 0 {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "only the revocations of secrets have taken effect; repeat the request: %v", err)
	}
	for index, committed := range c.tombstoneResults {
		if results[index].GetError() != nil {
			results[index] = committed
		}
	}
	return err
}
