package write

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/requestid"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/gateway/routing"
)

// resolutionLookupTimeout bounds how long a shard without a leader delays the operations of a batch on other shards.
const resolutionLookupTimeout = time.Second

// secretRevocation is a revocation that names a secret.
type secretRevocation struct {
	request  *tessalyv1.RevokeTokenRequest
	digestID token.ID
	// index is that of the operation in its request.
	index int
	// mayBeNative is false if the caller has sent a digest ID, which it derives from a secret that it has seen.
	mayBeNative bool
	// isWritten is set with hasTombstone if this call has committed the tombstone.
	hasTombstone, isWritten bool
	// nativeUID and nativeErr are the result of revokeNativeTokens.
	nativeUID uint64
	nativeErr error
}

func listSecretRevocations(operations []*tessalyv1.Operation) (revocations []*secretRevocation) {
	for index, operation := range operations {
		request := operation.GetRevokeToken()
		if request == nil {
			continue
		}
		// PrepareOperation reports an error.
		if digestID, err := registry.SelectTokenID(request.GetTokenId(), request.GetImportedSha256()); err == nil && digestID.IsDigestID() {
			revocations = append(revocations, &secretRevocation{request: request, digestID: digestID, index: index, mayBeNative: request.GetImportedSha256() != ""})
		}
	}
	return revocations
}

// resolveSecrets rewrites each revocation to name the imported token's ID, if the secret has an alias, and otherwise
// its digest ID. It returns the latter. A stale alias may be one that a recovery lost, so each needs a proof.
func (w *Writer) resolveSecrets(ctx context.Context, revocations []*secretRevocation) (unresolved []*secretRevocation, err error) {
	aliases, err := w.options.State.ProveAliases(ctx, listDigests(revocations))
	for position, alias := range aliases {
		revocation, id := revocations[position], alias.ID
		// A merge after a recovery can add a tombstone to an alias. The shard then still accepts only the token's ID.
		if !alias.Exists {
			id, unresolved = revocation.digestID, append(unresolved, revocation)
		}
		revocation.request.TokenId, revocation.request.ImportedSha256 = id.String(), ""
		revocation.hasTombstone = alias.HasTombstone && !alias.Exists
	}
	return unresolved, err
}

// matchEarlierResolution undoes resolveSecrets where an earlier attempt of the batch was refused a tombstone, and the secret has
// been imported since. The shards recognize the repeat only in that form. An operator is refused none.
func (c *writeCall) matchEarlierResolution() {
	if len(c.operations) == 1 || !c.hasSuppliedID || c.principal.GetOperator() {
		return
	}
	shards := c.writer.listShardsOfSlots(append(listTargetSlots(c.operations), listDigestSlots(c.secrets)...))
	earlier := c.lookUpResolution(shards)
	if !earlier.isReused {
		return
	}
	resolvedIDs, unresolved := make([]string, len(c.secrets)), new(big.Int).SetBytes(earlier.unresolvedSecrets)
	for position, revocation := range c.secrets {
		if resolvedIDs[position] = revocation.request.GetTokenId(); unresolved.Bit(revocation.index) == 1 {
			revocation.request.TokenId = revocation.digestID.String()
		}
	}
	if !c.lookUpResolution(shards).isRepeat {
		for position, revocation := range c.secrets {
			revocation.request.TokenId = resolvedIDs[position]
		}
	}
}

// lookUpResolution looks for the operations in their current form, on those of shards that answer in time.
func (c *writeCall) lookUpResolution(shards []*shard) lookupResult {
	ctx, cancel := context.WithTimeout(c.ctx, resolutionLookupTimeout)
	defer cancel()
	found, err := c.lookUpRequestID(ctx, shards, registry.ComputeFingerprint(c.operations))
	c.resolutionErr = cmp.Or(c.resolutionErr, err)
	return found
}

// withholdReuseRejections makes REQUEST_ID_REUSED an unknown outcome if the other request may be this one with another resolution.
func (c *writeCall) withholdReuseRejections(results []*tessalyv1.WriteResult) {
	for index, result := range results {
		if c.resolutionErr != nil && result.GetError().GetReason() == tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED {
			results[index] = &tessalyv1.WriteResult{Error: apierror.ToProto(c.resolutionErr)}
		}
	}
}

func listTargetSlots(operations []*tessalyv1.Operation) (slots []token.Slot) {
	for _, operation := range operations {
		name, tokenID := requestid.GetTarget(operation)
		if id, err := token.ParseID(tokenID); err == nil {
			slots = append(slots, id.Slot())
		} else {
			slots = append(slots, token.SlotOf(name))
		}
	}
	return slots
}

func listDigestSlots(revocations []*secretRevocation) (slots []token.Slot) {
	for _, revocation := range revocations {
		slots = append(slots, revocation.digestID.Slot())
	}
	return slots
}

// encodeUnresolvedSecrets returns nodepb.WriteRequest.unresolved_secrets.
func encodeUnresolvedSecrets(revocations []*secretRevocation) []byte {
	var unresolved big.Int
	for _, revocation := range revocations {
		if !revocation.hasAlias() {
			unresolved.SetBit(&unresolved, revocation.index, 1)
		}
	}
	return unresolved.Bytes()
}

// validateBeforeTombstones runs every check that can reject the request as a whole, because the tombstones of its
// unresolved secrets commit before the rest of it.
func (c *writeCall) validateBeforeTombstones(unresolved []*secretRevocation) error {
	c.fingerprint = registry.ComputeFingerprint(c.operations)
	if err := c.validateCopies(); err != nil {
		return err
	}
	if rejection := c.requireUnusedRequestID(c.writer.listShardsOfSlots(listDigestSlots(unresolved))); rejection != nil {
		// A concurrent attempt of this request has another fingerprint if it has seen a new alias.
		if remaining, err := c.writer.resolveSecrets(c.ctx, unresolved); err != nil || len(remaining) < len(unresolved) {
			return routing.ErrNotFresh
		}
		return rejection
	}
	return c.chargeRevocations()
}

// settleSecrets writes the tombstone of each secret or, if the shard has its alias, rewrites the revocation to name the
// imported token. Either fact is permanent, so every attempt of a request then sends the same operations. A tombstone that
// is refused stays in the request. If the refusal has ended by then, listRevokedAliases selects the secret.
func (c *writeCall) settleSecrets(unresolved []*secretRevocation) error {
	var revocations, imported []*secretRevocation
	var digestIDs []token.ID
	for _, revocation := range unresolved {
		if !revocation.hasTombstone {
			revocations, digestIDs = append(revocations, revocation), append(digestIDs, revocation.digestID)
		}
	}
	results, err := c.revokeIDs(digestIDs...)
	for position, result := range results {
		switch revocation := revocations[position]; result.GetError().GetReason() {
		case tessalyv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
			revocation.hasTombstone, revocation.isWritten = true, true
		case tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
			return apierror.FromProto(result.GetError())
		case tessalyv1.ErrorReason_ERROR_REASON_OVERLOADED:
			err = apierror.FromProto(result.GetError())
		case tessalyv1.ErrorReason_ERROR_REASON_ALREADY_EXISTS:
			imported = append(imported, revocation)
		default:
		}
	}
	if err != nil || len(imported) == 0 {
		return err
	}
	if _, err = c.writer.resolveSecrets(c.ctx, imported); err == nil {
		c.matchEarlierResolution()
	}
	return err
}

// revokeIDs revokes IDs ahead of the request, and returns one result for each.
func (c *writeCall) revokeIDs(ids ...token.ID) ([]*tessalyv1.WriteResult, error) {
	operations, prepared := make([]*tessalyv1.Operation, len(ids)), make([]registry.Prepared, len(ids))
	for position, id := range ids {
		operations[position], prepared[position].Slot = buildIDRevocation(id), id.Slot()
	}
	return c.sendIdempotent(c.ctx, operations, prepared)
}

func buildIDRevocation(id token.ID) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: id.String()}}}
}

// reportSecrets accounts for what has happened ahead of the request. It reports no commit that the request's own row lacks,
// because a repeat would then return another result.
func (c *writeCall) reportSecrets(results []*tessalyv1.WriteResult, err error) error {
	if err != nil {
		if slices.ContainsFunc(c.secrets, (*secretRevocation).hasEffect) {
			return newIncompleteRevocationError(err)
		}
		return err
	}
	for _, revocation := range c.secrets {
		switch failure := cmp.Or(apierror.FromProto(results[revocation.index].GetError()), revocation.nativeErr); {
		case failure == nil:
			results[revocation.index].AccountUid = cmp.Or(results[revocation.index].GetAccountUid(), revocation.nativeUID)
			if revocation.nativeUID != 0 {
				results[revocation.index].MatchedNothing = nil
			}
		case revocation.hasEffect() || !revocation.hasTombstone && revocation.nativeErr != nil:
			results[revocation.index] = &tessalyv1.WriteResult{Error: apierror.ToProto(newIncompleteRevocationError(failure))}
		default:
			results[revocation.index] = &tessalyv1.WriteResult{Error: apierror.ToProto(failure)}
		}
	}
	return nil
}

// hasAlias reports whether resolveSecrets has rewritten the request to name an imported token.
func (r *secretRevocation) hasAlias() bool { return r.request.GetTokenId() != r.digestID.String() }

// hasEffect reports whether this call may have revoked anything ahead of the request.
func (r *secretRevocation) hasEffect() bool {
	return r.isWritten || r.nativeUID != 0 || r.nativeErr != nil && apierror.ReasonOf(r.nativeErr) == tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE
}

func newIncompleteRevocationError(cause error) error {
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the revocation of a secret has taken effect at least in part; repeat the request: %v", cause)
}
