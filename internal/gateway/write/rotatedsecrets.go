package write

import (
	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/token"
)

// checkRotatedSecrets keeps a rotation from replacing an imported token whose secret has a tombstone. The token's shard lacks
// that revocation if a recovery had lost the alias. It gets it here, and then rejects the rotation or repeats its first result.
func (c *writeCall) checkRotatedSecrets() error {
	var ids []token.ID
	var digests []token.Digest
	for _, operation := range c.operations {
		if rotation := operation.GetRotateToken(); rotation != nil {
			if id, err := token.ParseID(rotation.GetTokenId()); err == nil && c.writer.options.State.MayBeImported(id) {
				ids, digests = append(ids, id), append(digests, id.Digest())
			}
		}
	}
	if len(ids) == 0 {
		return nil
	} else if err := c.prepareToWait(); err != nil {
		return err
	}
	aliases, err := c.writer.options.State.ProveAliases(c.ctx, digests)
	for position := 0; err == nil && position < len(aliases); position++ {
		if alias := aliases[position]; alias.HasTombstone || !alias.Exists && alias.IsQuarantined {
			err = c.checkRotatedSecret(ids[position], alias.HasTombstone)
		}
	}
	return err
}

// checkRotatedSecret asks the token's shard whether it is imported, which an index that is loading or behind cannot tell.
// A tombstone says nothing about a native token: anyone can derive the digest from its public ID.
func (c *writeCall) checkRotatedSecret(id token.ID, hasTombstone bool) error {
	switch times, err := c.writer.options.State.ReadTokenTimes(c.ctx, c.principal, id); {
	case !times.GetImported():
		return ignoreTokenRejection(err)
	case hasTombstone:
		_, err := selectOnlyResult(c.revokeIDs(id))
		return err
	default:
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the secret of token_id=%s predates a recovery whose loss no operator has accepted", id)
	}
}
