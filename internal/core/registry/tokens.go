package registry

import (
	"cmp"
	"slices"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

func (e *evaluator) issueToken(request *tessalyv1.IssueTokenRequest) (effect, error) {
	if isAnswered, answer, err := e.checkRuleName(request); isAnswered {
		return answer, err
	}
	name := request.GetAccount()
	account, err := e.findAccountForWrite(name, 0)
	if err != nil {
		return effect{}, err
	}
	row, err := e.buildTokenRow(request)
	if err != nil {
		return effect{}, err
	}
	// The holder of a parent is that account's own workload, and gets no reserved scope.
	if !e.access.holdsCredential(request.GetParentTokenId()) {
		err = e.checkAdminIssuance(account, request.GetScopes())
	}
	if err := cmp.Or(err, e.checkIssuable(name, account)); err != nil {
		return effect{}, err
	}
	if err := checkAccountScopes(name, account.row, request.GetScopes()); err != nil {
		return effect{}, err
	}
	id, err := e.checkNewID(name, "token_id", request.GetTokenId(), row)
	if err != nil {
		return effect{}, err
	}
	if err := e.checkNotRepeatedInQuarantine(request, account.row); err != nil {
		return effect{}, err
	}
	record := &tokenRecord{id: id, account: name, uid: account.row.GetUid(), row: row}
	if err := e.attachParent(record, request.GetParentTokenId()); err != nil {
		return effect{}, err
	}
	e.checkIssuancePauses(name, account)
	e.createToken(record, e.Sequence, request.GetDocument())
	if row.IsFederationRule() {
		e.listRule(id, row)
	}
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_ISSUE_TOKEN, name: name, uid: account.row.GetUid(), hasRevision: true}, nil
}

func (e *evaluator) buildTokenRow(request *tessalyv1.IssueTokenRequest) (row *logentry.TokenRow, err error) {
	row = &logentry.TokenRow{Scopes: request.GetScopes(), Audiences: request.GetAudiences(), ClientSecret: request.GetClientSecret()}
	if rule := request.GetFederationRule(); rule != nil {
		row.FederationRule, err = rule.MarshalVT()
		return row, cmp.Or(e.access.RequireOperator("create a federation rule"), err)
	}
	row.LifetimeSeconds = cmp.Or(uint32(request.GetTtl().GetSeconds()), request.GetLifetimeSeconds())
	if HasReservedScope(row.GetScopes()) {
		row.RevocationsPerMinute = cmp.Or(request.GetRevocationsPerMinute(), e.Limits.DefaultRevocationsPerMinute)
		row.WriteBytesPerMinute = cmp.Or(request.GetWriteBytesPerMinute(), DefaultWriteBytesPerMinute)
	}
	return row, nil
}

// checkAccountScopes checks that a new token names only scopes of its account.
func checkAccountScopes(name string, account *logentry.AccountRow, tokenScopes []string) error {
	for _, scope := range tokenScopes {
		if _, found := slices.BinarySearch(account.GetScopes(), scope); !found {
			return newPreconditionError("scope=%q is not a scope of account=%q", scope, name)
		}
	}
	return nil
}

// checkAdminIssuance checks that only an operator gets a secret that could become an admin token.
func (e *evaluator) checkAdminIssuance(account *cachedAccount, tokenScopes []string) error {
	// The token's scopes count too. Otherwise a caller could remove the account's reserved scope, rotate
	// an admin token, and hold the new secret when an operator or a restore grants the scope again.
	if HasReservedScope(account.row.GetScopes()) || HasReservedScope(tokenScopes) {
		return e.access.RequireOperator("issue a token that names a reserved scope, or on an account that has one")
	}
	return nil
}

// checkIssuable checks that an existing account may receive a token.
func (e *evaluator) checkIssuable(name string, account *cachedAccount) error {
	if !account.isIssuable {
		switch facts := e.collectAccountFacts(name, account.row.GetUid(), account.row); {
		case facts.IsRevoked():
			return newRevokedAccountError(name)
		case facts.Disabled:
			return newPreconditionError("account=%q is disabled", name)
		}
		account.isIssuable = true
	}
	if account.areTokensRevoked || slices.ContainsFunc(e.revokedRanges, func(names NameRange) bool { return names.Contains(name) }) {
		return newSameEntryError(name)
	}
	return nil
}

// checkNewID checks that an ID is unused and has an allowed expiry.
func (e *evaluator) checkNewID(account, field, idText string, row *logentry.TokenRow) (token.ID, error) {
	id, err := ParseTokenID(field, idText)
	if err != nil {
		return id, err
	}
	if err := checkLifetime(id, e.getClockTime(), e.Limits.MaxTokenLifetime); err != nil && !row.IsFederationRule() {
		return id, err
	}
	if e.isAtOrBelowWatermark(id) {
		if !e.isExpired(id) {
			return id, e.newWatermarkAheadError(id)
		}
		return id, newArgumentError("%s=%s expired at %s, before the expiry watermark", field, idText, id.Expiry().Time().Format(time.RFC3339))
	}
	switch marker := e.getMarker(id); {
	case marker == nil && !e.isDigestRevoked(id, account):
		return id, nil
	case marker.GetAccount() == "":
		return id, newPreconditionError("%s=%s was revoked before it was issued", field, idText)
	default:
		return id, apierror.New(reasonAlreadyExists, "%s=%s was already issued", field, idText)
	}
}

// isAtOrBelowWatermark reports whether the sweep may have removed the ID's marker and revocation. The
// watermark is always behind the commit time, so an unexpired ID needs no read.
func (e *evaluator) isAtOrBelowWatermark(id token.ID) bool {
	return id.Expiry().Time().UnixNano() <= e.CommitTime && id.Expiry() <= e.getWatermark()
}

// newWatermarkAheadError refuses an unexpired ID whose revocation may have left no row. See journal/bug-watermark-is-ahead-of-the-clocks.md.
func (e *evaluator) newWatermarkAheadError(id token.ID) error {
	return newPreconditionError("expire_time=%s, expected one after the shard's expiry watermark of %s, which is ahead of the clocks",
		id.Expiry().Time().Format(time.RFC3339), e.getWatermark().Time().Format(time.RFC3339))
}

func (e *evaluator) createToken(record *tokenRecord, createdSequence uint64, document []byte) {
	e.recordFencedIssuance(record)
	record.row.CreatedSequence, record.row.Revision, record.row.CreateTime = createdSequence, e.Sequence, e.getClockTime().UnixNano()
	// A restore orders an import and its fence by this time, since every import has the same created sequence.
	if record.row.GetImported() {
		record.row.CreateTime = e.CommitTime
	}
	e.putRow(record.buildKey(logentry.KindToken), record.row)
	e.putRow(logentry.IDKey(logentry.KindTokenMarker, record.id), &logentry.TokenMarkerRow{
		Account: record.account, AccountUid: record.uid, UnauthorizedRevocationSequence: record.unauthorizedRevocationSequence,
	})
	if len(document) > 0 {
		e.putValue(record.buildKey(logentry.KindTokenDocument), document)
	}
}

// findTokenForWrite returns an existing token that the principal may change.
func (e *evaluator) findTokenForWrite(idText string, expectedRevision uint64) (*tokenRecord, error) {
	record, err := e.findToken(&e.access, PermissionWrite, idText)
	if err != nil {
		return nil, err
	}
	if record.row.IsFederationRule() {
		return nil, newPreconditionError("token_id=%s is a federation rule, which can only be revoked", record.id)
	}
	return record, cmp.Or(e.checkNotBlocked(record.account), checkRevision(expectedRevision, record.row.GetRevision()))
}

// rotateToken accepts only a valid token, so of two concurrent rotations exactly one succeeds.
func (e *evaluator) rotateToken(request *tessalyv1.RotateTokenRequest) (effect, error) {
	old, err := e.findTokenForWrite(request.GetTokenId(), 0)
	if err != nil {
		return effect{}, err
	}
	if err := e.access.requireForToken(PermissionRevoke, old.account); err != nil {
		return effect{}, err
	}
	if request.GetNewTokenId() == BuildUnusableID(old.id).String() {
		return effect{}, apierror.New(reasonNotFound, "token_id=%s did not exist when its lifetime was read", old.id)
	}
	var revocation logentry.RevocationRow
	committed, err := e.replaceToken(old, request, nil)
	if err == nil || !e.getRow(logentry.IDKey(logentry.KindTokenRevocation, old.id), &revocation) || !revocation.GetReapplied() {
		return committed, err
	}
	// A recovery merges only the revocation of a lost rotation, and the exact repeat issues its replacement. See
	// journal/merge-only-adds-revocations.md.
	committed, err = e.replaceToken(old, request, revocation.GetReplacementId())
	// The result of an earlier attempt is lost too, so a rejection could be wrong.
	if err != nil && apierror.ReasonOf(err) != tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE &&
		e.CommitTime <= e.loadRecovery().GetMissingUntil()+int64(RequestRetention) {
		return effect{}, apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
			"token_id=%s is revoked by a write that a recovery had lost, which may be an earlier attempt of this rotation; issue a new token", old.id)
	}
	return committed, err
}

// replaceToken disregards the revocation of the old ID if the request names lostReplacementID.
func (e *evaluator) replaceToken(old *tokenRecord, request *tessalyv1.RotateTokenRequest, lostReplacementID []byte) (effect, error) {
	account := e.loadAccount(old.account)
	facts := e.collectTokenFacts(e.collectOwnerFacts(old.account, old.uid, account.row), old)
	if len(lostReplacementID) == len(old.id) && token.ID(lostReplacementID).String() == request.GetNewTokenId() {
		facts.Revoked = false
	}
	if err := e.requireValid(old.id, facts); err != nil {
		return effect{}, err
	}
	if err := cmp.Or(e.checkAdminIssuance(account, old.row.GetScopes()), e.checkIssuable(old.account, account)); err != nil {
		return effect{}, err
	}
	id, err := e.checkNewID(old.account, "new_token_id", request.GetNewTokenId(), old.row)
	if err := cmp.Or(err, checkParentExpiry(id, old.row)); err != nil {
		return effect{}, err
	}
	if e.isExpired(id) {
		return effect{}, newArgumentError("new_token_id=%s expired at %s, expected a replacement that is valid", id, id.Expiry().Time().Format(time.RFC3339))
	}
	document, _ := e.getValue(old.buildKey(logentry.KindTokenDocument))
	e.putRow(logentry.IDKey(logentry.KindTokenRevocation, old.id), &logentry.RevocationRow{Sequence: e.Sequence, ReplacementId: id[:]})
	old.row.FencedOriginalId = e.recordFencedRotation(old, id)
	old.row.Imported, old.row.LifetimeSeconds = false, cmp.Or(uint32(request.GetTtl().GetSeconds()), request.GetLifetimeSeconds())
	e.createToken(&tokenRecord{id: id, account: old.account, uid: old.uid, row: old.row}, e.Sequence, document)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_ROTATE_TOKEN, name: old.account, uid: old.uid, hasRevision: true}, nil
}

// requireValid checks the token from which a write derives another.
func (e *evaluator) requireValid(id token.ID, facts *validity.TokenFacts) error {
	if result, reason := validity.DecideRecord(facts, e.getEarliestTime().UnixNano()); result == tessalyv1.CheckResult_CHECK_RESULT_UNAVAILABLE {
		// A rejection would be wrong if an absent store or vault copy has an earlier attempt, whose revocation it sends when it returns.
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "token_id=%s predates a recovery; repeat the write when its quarantine has ended", id)
	} else if result != tessalyv1.CheckResult_CHECK_RESULT_VALID {
		return newPreconditionError("token_id=%s is not valid: reason=%s", id, strings.TrimPrefix(reason.String(), "INVALID_REASON_"))
	}
	if facts.IsExpired(e.getClockTime().Add(e.ClockUncertainty).UnixNano()) {
		return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "token_id=%s may have expired: the zones' clocks disagree by %s", id, e.ClockUncertainty)
	}
	return nil
}

func (e *evaluator) updateToken(request *tessalyv1.UpdateTokenRequest) (effect, error) {
	record, err := e.findTokenForWrite(request.GetTokenId(), request.GetExpectedRevision())
	if err != nil {
		return effect{}, err
	}
	e.replaceTokenDocument(record, request.GetDocument(), e.Sequence)
	e.addPendingTokenWrite(record, keptDocument)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_UPDATE_TOKEN, name: record.account, uid: record.uid, hasRevision: true}, nil
}

func (t *transaction) replaceTokenDocument(record *tokenRecord, stored []byte, revision uint64) {
	record.row.Revision = revision
	t.putRow(record.buildKey(logentry.KindToken), record.row).ValidityUnchanged = true
	t.replaceDocument(record.buildKey(logentry.KindTokenDocument), stored)
}

func (e *evaluator) deleteToken(request *tessalyv1.DeleteTokenRequest) (effect, error) {
	record, err := e.findTokenForWrite(request.GetTokenId(), request.GetExpectedRevision())
	if err != nil {
		return effect{}, err
	}
	e.deleteTokenRows(record.account, record.uid, record.id)
	e.recordFencedDeletion(record)
	e.addPendingTokenWrite(record, keptDeletion)
	return effect{operationType: logentry.OperationType_OPERATION_TYPE_DELETE_TOKEN, name: record.account, uid: record.uid}, nil
}

// deleteTokenRows removes a token and its document, and keeps its marker. A delete of an absent
// document costs less than a read of a present one.
func (t *transaction) deleteTokenRows(name string, uid uint64, id token.ID) {
	t.deleteRow(logentry.TokenKey(logentry.KindToken, name, uid, id))
	t.deleteRow(logentry.TokenKey(logentry.KindTokenDocument, name, uid, id))
}
