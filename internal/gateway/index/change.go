package index

import (
	"cmp"
	"fmt"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

// Change is a decoded put or delete of a validity row. It aliases the bytes that it was decoded from.
type Change struct {
	key      logentry.Key
	isDelete bool
	// isFromLog is false for the row of a snapshot.
	isFromLog bool

	// The row's fields, as far as its kind has them.
	uid       uint64
	scopes    []string
	audiences []string
	limits    registry.RateLimits
	disabled  bool
	// sequence is the created sequence of a record, or the sequence of a revocation or a quarantine.
	sequence   uint64
	commitTime int64
	watermark  token.Expiry
	epoch      uint64
	aliasID    token.ID
	lineage    Lineage
	// ruleRow is the encoded row of a federation rule, and rule its definition.
	ruleRow []byte
	rule    *tessalyv1.FederationRule
}

// DecodeMutation decodes a mutation of the validity stream.
func (c *Change) DecodeMutation(mutation *logentry.Mutation) error {
	switch mutation.GetType() {
	case logentry.MutationType_MUTATION_TYPE_PUT:
		err := c.DecodeRow(mutation.GetKey(), mutation.GetValue())
		c.isFromLog = true
		return err
	case logentry.MutationType_MUTATION_TYPE_DELETE:
		key, err := logentry.ParseKey(mutation.GetKey())
		*c = Change{key: key, isDelete: true, isFromLog: true}
		if err == nil && key.Kind != logentry.KindAccount && key.Kind != logentry.KindToken && key.Kind != logentry.KindTokenRevocation {
			return fmt.Errorf("decode validity change: rows of kind=%#x are never deleted", key.Kind)
		}
		return err
	default:
		return fmt.Errorf("decode validity change: unsupported type=%v", mutation.GetType())
	}
}

// DecodeRow decodes a put. It reuses the slices of the Change's previous value.
func (c *Change) DecodeRow(encodedKey, value []byte) error {
	key, err := logentry.ParseKey(encodedKey)
	if err != nil {
		return err
	}
	*c = Change{key: key, scopes: c.scopes[:0], audiences: c.audiences[:0]}
	switch key.Kind {
	case logentry.KindToken:
		row := logentry.TokenRow{Scopes: c.scopes, Audiences: c.audiences}
		err = row.UnmarshalVTUnsafe(value)
		c.scopes, c.audiences = row.GetScopes(), row.GetAudiences()
		c.limits = registry.RateLimits{RevocationsPerMinute: row.GetRevocationsPerMinute(), WriteBytesPerMinute: row.GetWriteBytesPerMinute()}
		c.sequence = row.GetValiditySequence()
		err = cmp.Or(err, c.lineage.decodeRow(&row))
		if row.IsFederationRule() {
			c.ruleRow, c.rule = value, new(tessalyv1.FederationRule)
			err = cmp.Or(err, c.rule.UnmarshalVTUnsafe(row.GetFederationRule()))
		}
	case logentry.KindAccount:
		row := logentry.AccountRow{Scopes: c.scopes}
		err = row.UnmarshalVTUnsafe(value)
		c.uid, c.scopes, c.disabled, c.sequence = row.GetUid(), row.GetScopes(), row.GetDisabled(), row.GetCreatedSequence()
	case logentry.KindTokenRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindPrefixRevocation:
		var row logentry.RevocationRow
		err = row.UnmarshalVTUnsafe(value)
		c.sequence, c.commitTime = row.GetSequence(), row.GetCommitTime()
	case logentry.KindAlias:
		c.aliasID, err = logentry.DecodeAlias(key.TokenID, value)
	case logentry.KindRecovery:
		var row logentry.RecoveryRow
		err = row.UnmarshalVTUnsafe(value)
		c.epoch, c.sequence = row.GetEpoch(), registry.GetQuarantinedThrough(&row)
	case logentry.KindWatermark:
		var row logentry.WatermarkRow
		err = row.UnmarshalVTUnsafe(value)
		c.watermark = token.Expiry(row.GetExpiry())
	default:
		// Ignoring a kind that a newer release added could report a revoked token as valid.
		return fmt.Errorf("decode validity row: unknown kind=%#x", key.Kind)
	}
	if err != nil {
		return fmt.Errorf("decode validity row: kind=%#x: %w", key.Kind, err)
	}
	return nil
}
