package registry

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// isDigestRevoked reports whether the shard may no longer create a valid token with the ID on an account, by any write. The
// gateway that revokes a wildcard ID then revokes the existing tokens by their IDs. See journal/bug-native-token-revoked-by-digest.md.
func (t *transaction) isDigestRevoked(id token.ID, account string) bool {
	key := logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID())
	value, found := t.getValue(key)
	if !found {
		return false
	}
	var row logentry.RevocationRow
	t.decodeRow(key, value, &row)
	return IsUnderRevokerPrefixes(account, row.GetRevokerPrefixes())
}

// IsUnderRevokerPrefixes takes logentry.RevocationRow.revoker_prefixes, which covers every name if it is empty.
func IsUnderRevokerPrefixes(name string, prefixes []string) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// mergeWildcardPrefixes returns the revoker prefixes of a wildcard or never-issued ID after a further revocation, and whether its row lacks any of them.
func (t *transaction) mergeWildcardPrefixes(id token.ID, prefixes []string) (merged []string, isMissing bool) {
	var earlier logentry.RevocationRow
	if !t.getRow(logentry.IDKey(logentry.KindTokenRevocation, id), &earlier) {
		return slices.Compact(slices.Sorted(slices.Values(prefixes))), true
	}
	return logentry.MergeRevokerPrefixes(earlier.GetRevokerPrefixes(), prefixes)
}

// isWildcardRequest reports whether a request, which must not be empty, revokes wildcard IDs. None mixes those with other operations.
func isWildcardRequest(request *nodepb.WriteRequest) bool {
	id, err := token.ParseID(request.GetOperations()[0].GetRevokeToken().GetTokenId())
	return err == nil && id.IsWildcardID()
}

// revokeWildcardID charges no quota: the secret has an alias, or a tombstone for which that was charged.
func (e *evaluator) revokeWildcardID(id token.ID) (effect, error) {
	if err := e.checkNotBlockedAnywhere(); err != nil {
		return effect{}, err
	}
	var prefixes []string
	if !e.access.AllowsAll(PermissionRevoke) {
		prefixes = e.access.listPrefixes(PermissionRevoke)
	}
	// Another principal's repeat is written too, so that the history has each revoker.
	key, earlier, revokerHash := logentry.IDKey(logentry.KindTokenRevocation, id), new(logentry.RevocationRow), xxhash.Sum64String(e.access.principalName)
	e.getRow(key, earlier)
	// A late repeat may be the first to reach another shard, so its time must be within that one's GetSharedLossInterval.
	isOutdated := earlier.GetCommitTime() < e.CommitTime-int64(RetryWindow)
	if merged, isMissing := e.mergeWildcardPrefixes(id, prefixes); isMissing || isOutdated || earlier.GetRevokerHash() != revokerHash {
		e.putRow(key, &logentry.RevocationRow{Sequence: e.Sequence, CommitTime: e.CommitTime, RevokerPrefixes: merged, RevokerHash: revokerHash})
	}
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN}, nil
}

// checkNotBlockedAnywhere is for a revocation whose token may have any name that the principal can revoke.
func (e *evaluator) checkNotBlockedAnywhere() error {
	return e.checkRangeNotBlocked(func(blocked NameRange) bool { return len(e.access.restrictRange(PermissionRevoke, blocked)) > 0 })
}
