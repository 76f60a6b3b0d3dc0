package revocations

import (
	"context"
	"slices"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/history"
)

// labelOtherRevocations takes the unlisted revocations that cover a record. One that a recovery has merged may be a listed one
// under another sequence, so it asks only for a review.
func labelOtherRevocations(record *vaultv1.RevokedRecord, others []*history.Version) {
	if slices.ContainsFunc(others, func(other *history.Version) bool { return !IsRecoverySource(other.Principal) }) {
		record.SkipReason = skipRevokedByOthers
	} else if len(others) > 0 && record.GetSkipReason() == "" {
		record.SkipReason = skipLostWrite
	}
}

// labelLostCreation labels a record that no archived write has deleted since lastSequence, and that a later state lacks all the
// same. An image has no version for an absent row, so the replay cannot see that.
func (l *revocationLister) labelLostCreation(ctx context.Context, record *vaultv1.RevokedRecord, key []byte, lastSequence uint64) error {
	intervals := l.shard.ListIntervals()
	if record.GetSkipReason() != "" || record.GetRevision() == 0 || len(intervals) == 0 {
		return nil
	}
	sequence := intervals[len(intervals)-1].FirstSequence
	if sequence <= lastSequence {
		return nil
	}
	_, found, err := l.shard.GetVersion(ctx, key, sequence)
	if !found {
		record.SkipReason, record.Revision = skipLostWrite, 0
	}
	return err
}
