package registry

import (
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func (e *evaluator) putRevocation(key []byte) {
	e.putRow(key, &logentry.RevocationRow{Sequence: e.Sequence, CommitTime: e.CommitTime})
}

// revokeToken records a revocation whether or not the token exists, because a restore can recreate a
// deleted token and a delayed request can issue an unknown one.
func (e *evaluator) revokeToken(request *tessalyv1.RevokeTokenRequest) (effect, error) {
	id, err := ParseTokenID("token_id", request.GetTokenId())
	if err != nil {
		return effect{}, err
	}
	if err := cmp.Or(e.access.RequireAny(PermissionRevoke), e.checkNotImported(id)); err != nil {
		return effect{}, err
	}
	if id.IsWildcardID() {
		return e.revokeWildcardID(id)
	}
	if id.IsDigestID() {
		if err := e.checkNotBlockedAnywhere(); err != nil {
			return effect{}, err
		}
	}
	marker := e.getMarker(id)
	if name := marker.GetAccount(); name != "" {
		if err := cmp.Or(e.access.requireForToken(PermissionRevoke, name), e.checkNotBlocked(name), e.checkRuleRevoker(id)); err != nil {
			return effect{}, err
		}
	}
	committed := effect{operationType: logentry.OperationType_OPERATION_TYPE_REVOKE_TOKEN, name: marker.GetAccount(), uid: marker.GetAccountUid()}
	committed.matchedNothing = marker.GetAccount() == ""
	// A workload gets its tokens only after their issuance, and must not add rows for other IDs.
	if e.isAtOrBelowWatermark(id) || committed.matchedNothing && e.access.credentialID != "" {
		return committed, nil
	}
	row := &logentry.RevocationRow{Sequence: e.Sequence, RevokerPrefixes: e.listRevokerPrefixes(id, marker)}
	if marker == nil {
		// An ID without an account may be under any prefix. One that no issuance can have is that of a secret to be imported.
		isUnrestricted := e.access.AllowsAll(PermissionRevoke)
		if !isUnrestricted && (id.Expiry() >= token.NoExpiry || checkLifetime(id, e.getClockTime(), e.Limits.MaxTokenLifetime) != nil) {
			return effect{}, apierror.New(reasonPermissionDenied, "principal=%q lacks scope %s without a prefix, which a secret that is not imported requires",
				e.access.principalName, PermissionRevoke)
		}
		if err := e.chargeQuota(); err != nil {
			return effect{}, err
		}
		e.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{})
		// The ID may be that of an import which has bound only its alias, or whose token a recovery lost.
		if isUnrestricted {
			e.keepSecretID(id)
		}
	}
	// The sequence of an ID's revocation decides nothing, so a repeat overwrites it instead of reading.
	e.putRow(logentry.IDKey(logentry.KindTokenRevocation, id), row)
	return committed, nil
}

// listRevokerPrefixes returns logentry.RevocationRow.revoker_prefixes for the principal's revocation of an ID, whose marker may be nil.
func (e *evaluator) listRevokerPrefixes(id token.ID, marker *logentry.TokenMarkerRow) []string {
	if marker.GetAccount() != "" || e.access.AllowsAll(PermissionRevoke) {
		return nil
	}
	var earlier logentry.RevocationRow
	if marker != nil && (!e.getRow(logentry.IDKey(logentry.KindTokenRevocation, id), &earlier) || len(earlier.GetRevokerPrefixes()) == 0) {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(earlier.GetRevokerPrefixes(), e.access.listPrefixes(PermissionRevoke)))))
}

// findUnauthorizedRevocation returns the sequence of a never-issued ID's revocation if none of its principals could have revoked a token
// of the account name, and otherwise zero.
func (e *evaluator) findUnauthorizedRevocation(id token.ID, name string) uint64 {
	var row logentry.RevocationRow
	e.getRow(logentry.IDKey(logentry.KindTokenRevocation, id), &row)
	if IsUnderRevokerPrefixes(name, row.GetRevokerPrefixes()) {
		return 0
	}
	// A principal without a prefix has left this row with a revocation that a recovery may have lost.
	if _, found := e.getBoundID(logentry.KindSecretID, id.Digest().ID()); found {
		return 0
	}
	return row.GetSequence()
}

// chargeQuota counts the revocation of a never-issued ID, whose row every gateway keeps until the
// expiry that the caller chose.
func (e *evaluator) chargeQuota() error {
	if e.access.isOperator {
		return nil
	}
	digest := computeKeyDigest(e.access.principalName, "")
	key := logentry.BucketKey(logentry.KindQuota, computeBucket(e.CommitTime, quotaBucketWidth), digest[:])
	var row logentry.QuotaRow
	if e.getRow(key, &row); row.GetCount() >= e.Limits.UnissuedRevocationsPerDay {
		return apierror.New(reasonLimitExceeded, "principal=%q has revoked %d never-issued IDs on this shard today, which is its quota",
			e.access.principalName, row.GetCount())
	}
	row.Count++
	e.putRow(key, &row)
	return nil
}

func (e *evaluator) revokeAccount(request *tessalyv1.RevokeAccountRequest) (effect, error) {
	name := request.GetName()
	if err := e.authorize(PermissionRevoke, name); err != nil {
		return effect{}, err
	}
	account := e.loadAccount(name)
	account.isRevoked, account.isIssuable = true, false
	e.putRevocation(logentry.NameKey(logentry.KindAccountRevocation, name))
	return account.describeRevocation(logentry.OperationType_OPERATION_TYPE_REVOKE_ACCOUNT, name), nil
}

func (e *evaluator) revokeAccountTokens(request *tessalyv1.RevokeAccountTokensRequest) (effect, error) {
	name := request.GetAccount()
	if err := e.authorize(PermissionRevoke, name); err != nil {
		return effect{}, err
	}
	account := e.loadAccount(name)
	account.areTokensRevoked = true
	e.putRevocation(logentry.NameKey(logentry.KindAccountTokensRevocation, name))
	return account.describeRevocation(logentry.OperationType_OPERATION_TYPE_REVOKE_ACCOUNT_TOKENS, name), nil
}

func (a *cachedAccount) describeRevocation(operationType logentry.OperationType, name string) effect {
	return effect{operationType: operationType, name: name, uid: a.row.GetUid(), matchedNothing: a.row == nil}
}

// BuildTokenRevocation returns the operation that revokes one ID.
func BuildTokenRevocation(id token.ID) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_RevokeToken{RevokeToken: &tessalyv1.RevokeTokenRequest{TokenId: id.String()}}}
}
