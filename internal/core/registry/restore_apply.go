package registry

import (
	"bytes"
	"cmp"
	"slices"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// The values of tessalyv1.KeptWrite.Field.
const (
	keptScopes   = "scopes"
	keptDisabled = "disabled"
	keptDocument = "document"
	keptDeletion = "deleted"
	keptToken    = "token"
	// KeptFederationRule is for a rule that stays absent, because another may have its name.
	KeptFederationRule = "federation_rule"
)

// stepApplier merges one batch into the live rows. It writes only account, token and document rows, the
// schedule of the sweep, the records of rule names, and the job. Restored rows keep their creation sequence, so the validity rule applies every
// revocation to them, whenever it was committed. That rule reads none of a digest, which is therefore repeated for the token's ID.
type stepApplier struct {
	*restorer
	job       *logentry.RestoreJobRow
	report    *tessalyv1.RestoreReport
	fence     *logentry.RestoreFence
	watermark token.Expiry
	// blockedIDs are the result of ListRestrictedTokenIDs. The job gives neither them nor their accounts access back.
	blockedIDs       []token.ID
	hasPendingWrites bool

	// name is the current account. live is its row and written its write after the fence, or nil.
	name    string
	live    *logentry.AccountRow
	written *logentry.FencedWriteRow
	// blockedUIDs are those of the current name that the vault knows to have had a blocked token.
	blockedUIDs []uint64
	// scheduledUID is the last deleted UID whose sweep this batch has scheduled.
	scheduledUID uint64
}

// ApplyRestoreSteps evaluates a batch that passed ValidateRestoreSteps. The outcome aliases its documents.
func ApplyRestoreSteps(reader Reader, environment Environment, request *nodepb.ApplyRestoreStepsRequest) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, fence, rejection := r.findOpenJob(request.GetJobId())
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	steps := request.GetSteps()
	if err := CheckStepsAgainstFence(steps, getFenceRange(fence), fence.GetSequence()); err != nil {
		return r.buildOutcome(err, job)
	}
	for len(steps) > 0 && !isAfterCursor(steps[0], job) {
		steps = steps[1:]
	}
	r.reserveMutations(len(steps))
	applier := &stepApplier{
		restorer: r, job: job, report: getReport(job), fence: fence, watermark: r.getWatermark(),
		blockedIDs:       ListRestrictedTokenIDs(fence.GetBlockedPrincipals(), job.GetSpecification().GetDescendantPrincipals()),
		hasPendingWrites: r.getPendingCount(fence) > 0,
	}
	for len(steps) > 0 {
		count := 1
		for count < len(steps) && steps[count].GetAccount() == steps[0].GetAccount() {
			count++
		}
		if request.GetEarlyPass() == nil {
			applier.applyStepsAtCursor(steps[:count])
		} else {
			applier.applyEarlySteps(steps[:count])
		}
		steps = steps[count:]
	}
	applier.removeObsoleteDocuments(request.GetEarlyPass().GetObsoleteDocuments())
	job.HasFinishedEarlyPass = job.GetHasFinishedEarlyPass() || request.GetEarlyPass().GetIsLastBatch()
	job.State = tessalyv1.RestoreState_RESTORE_STATE_APPLYING
	r.splitLargeReport(job)
	r.putJob(job)
	return r.buildOutcome(nil, job)
}

func isAfterCursor(step *nodepb.RestoreStep, job *logentry.RestoreJobRow) bool {
	return cmp.Or(cmp.Compare(step.GetAccount(), job.GetCursorAccount()), bytes.Compare(encodeStepPosition(step), job.GetCursorStep())) > 0
}

// applyAccountSteps applies the batch's steps of one account, unless that is skipped with all its further steps.
func (a *stepApplier) applyAccountSteps(steps []*nodepb.RestoreStep) (isSkipped bool) {
	a.name = steps[0].GetAccount()
	a.live, a.written = a.getAccountRow(a.name), a.getFencedWrite(a.fence, a.name)
	a.scheduledUID, a.blockedUIDs = 0, steps[0].GetBlockedUids()
	if a.written != nil {
		a.resolvePendingWrites("", keptDeletion)
	}
	if a.skipIfReplaced(steps[0].GetTargetUid()) {
		return true
	}
	firstMutation, wasAdmin := len(a.mutations), slices.ContainsFunc(a.live.GetScopes(), allowsWrites)
	for _, step := range steps {
		switch {
		case step.GetRemoveToken() != nil:
			a.removeToken(step.GetTargetUid(), step.GetRemoveToken())
		case step.GetRestoreAccount() != nil:
			a.restoreAccount(step.GetRestoreAccount())
		default:
			a.restoreToken(step.GetTargetUid(), step.GetRestoreToken())
		}
	}
	a.job.ChangedAdminAccount = a.job.GetChangedAdminAccount() || wasAdmin && len(a.mutations) > firstMutation
	a.recordRestoration(a.name, firstMutation)
	return false
}

// recordRestoration makes the mutations from firstMutation on, if any, one operation on an account, and counts their bytes.
func (a *stepApplier) recordRestoration(name string, firstMutation int) {
	for _, mutation := range a.mutations[firstMutation:] {
		a.report.RestoredBytes += uint64(len(mutation.GetKey()) + len(mutation.GetValue()))
	}
	if len(a.mutations) > firstMutation {
		a.recordOperation(name, firstMutation)
	}
}

// skipIfReplaced reports whether the whole account must be left, because the name was written after the
// fence and does not have the target UID. It adds the reason to the report.
func (a *stepApplier) skipIfReplaced(targetUID uint64) bool {
	if a.written == nil || a.live.GetUid() == targetUID {
		return false
	}
	switch wasTarget := a.written.GetPreviousUid() == targetUID; {
	case wasTarget && targetUID == 0:
		// The account was created after the fence, so it is no difference of this job, but the tokens of the
		// name's earlier UIDs can be. restoreAccount leaves it.
		return false
	case wasTarget && a.live == nil:
		a.reportKeptWrite("", keptDeletion)
	default:
		a.resolvePendingWrites("", keptScopes, keptDisabled, keptDocument)
		a.report.ConflictCount++
		a.report.Conflicts = appendEntries(a.report.GetConflicts(), a.name)
	}
	return true
}

func (a *stepApplier) reportKeptWrite(tokenID, field string) {
	a.resolvePendingWrites(tokenID, field)
	a.report.KeptWriteCount++
	a.report.KeptWrites = appendEntries(a.report.GetKeptWrites(), &tessalyv1.KeptWrite{Account: a.name, TokenId: tokenID, Field: field})
}

func (a *stepApplier) reportOverriddenWrite(tokenID, field string) {
	a.report.OverriddenWriteCount++
	a.report.OverriddenWrites = appendEntries(a.report.GetOverriddenWrites(), &tessalyv1.KeptWrite{Account: a.name, TokenId: tokenID, Field: field})
}

func (a *stepApplier) removeToken(targetUID uint64, action *nodepb.TokenRemoval) {
	id, uid := token.ID(action.GetTokenId()), action.GetAccountUid()
	a.removeGainingReplacement(action)
	var row logentry.TokenRow
	if !a.getRow(logentry.TokenKey(logentry.KindToken, a.name, uid, id), &row) {
		a.resolvePendingWrites(id.String(), keptDeletion)
		return
	} else if a.isCreatedAfterFence(a.fence, &row) {
		return
	}
	if row.GetRevision() > a.fence.GetSequence() {
		a.resolvePendingWrites(id.String(), keptDocument)
		if uid != targetUID || !a.mayGainAccess(action, &row) {
			a.putValue(a.buildFencedTokenKey(uid, id), nil)
			a.reportKeptWrite(id.String(), keptToken)
			return
		}
		a.reportOverriddenWrite(id.String(), keptDocument)
	}
	a.listRemovedRule(a.CommitTime, id, &row)
	a.deleteTokenRows(a.name, uid, id)
	a.report.TokensRemoved++
}

func (a *stepApplier) hasToken(uid uint64, id token.ID) bool {
	_, found := a.getValue(logentry.TokenKey(logentry.KindToken, a.name, uid, id))
	return found
}

// buildFencedTokenKey returns the key of the row which records that a write after the fence has decided whether a token exists.
func (a *stepApplier) buildFencedTokenKey(uid uint64, id token.ID) []byte {
	return logentry.FencedWriteKey(a.fence.GetSequence(), logentry.TokenKey(logentry.KindToken, a.name, uid, id))
}

// reportRemovedIssuances reports the tokens that the live UID received after the fence. They end with it.
func (a *stepApplier) reportRemovedIssuances() {
	var row logentry.FencedIssuanceRow
	a.getRow(buildFencedIssuanceKey(a.fence, a.name, a.live.GetUid()), &row)
	for _, id := range row.GetTokenIds() {
		a.reportOverriddenWrite(token.ID(id).String(), keptToken)
	}
	a.report.OverriddenWriteCount += row.GetTokenCount() - uint64(len(row.GetTokenIds()))
	a.report.TokensRemoved += row.GetTokenCount()
}

// resolveAccess returns the scopes and the disabled flag that the target UID gets, and reports where they differ from
// the target time, or from a write after the fence.
func (a *stepApplier) resolveAccess(row *logentry.AccountRow) AccountAccess {
	live, target := GetAccountAccess(a.live, row.GetUid()), GetAccountAccess(row, row.GetUid())
	result := mergeAccountAccess(live, target, a.written)
	if a.ownsBlockedToken(row.GetUid()) {
		result = result.RestrictTo(live)
	}
	reportField := func(field string, isTarget, isLive, isWritten bool) {
		if !isTarget {
			a.reportKeptWrite("", field)
		} else if isWritten {
			a.resolvePendingWrites("", field)
		}
		if isWritten && !isLive {
			a.reportOverriddenWrite("", field)
		}
	}
	reportField(keptScopes, slices.Equal(result.Scopes, target.Scopes), slices.Equal(result.Scopes, live.Scopes), a.written.GetScopes())
	reportField(keptDisabled, result.Disabled == target.Disabled, result.Disabled == live.Disabled, a.written.GetDisabled())
	return result
}

// ownsBlockedToken reports whether the job blocks a token of one UID of the current name.
func (a *stepApplier) ownsBlockedToken(uid uint64) bool {
	return slices.Contains(a.blockedUIDs, uid) ||
		slices.ContainsFunc(a.blockedIDs, func(id token.ID) bool { return id.Slot() == token.SlotOf(a.name) && a.isIssuedTo(id, uid) })
}

// isIssuedTo reports whether the shard has a record of the token's issuance to one UID of the current name.
func (a *stepApplier) isIssuedTo(id token.ID, uid uint64) bool {
	marker := a.getMarker(id)
	return marker.GetAccount() == a.name && marker.GetAccountUid() == uid
}

func (a *stepApplier) restoreAccount(action *nodepb.AccountRestoration) {
	target := action.GetRow()
	if a.live.GetUid() == target.GetUid() {
		if target != nil {
			a.revertAccount(action)
		}
		return
	}
	if a.written != nil {
		// The account was created after the fence.
		return
	}
	if a.live != nil {
		a.scheduleSweep(a.CommitTime, a.name, a.live.GetUid())
		a.recordScopeChange(a.CommitTime, a.name, a.live.GetScopes(), nil)
		a.reportRemovedIssuances()
		a.report.AccountsRemoved++
	}
	if target == nil {
		a.live = nil
		a.deleteRow(logentry.NameKey(logentry.KindAccount, a.name))
		return
	}
	access := a.resolveAccess(target)
	a.live = &logentry.AccountRow{
		Uid: target.GetUid(), Scopes: access.Scopes, Disabled: access.Disabled,
		CreatedSequence: target.GetCreatedSequence(), CreateTime: target.GetCreateTime(),
	}
	a.putAccount(action.Document)
	a.recordRecreation(a.CommitTime, a.name, target.GetUid())
	a.report.AccountsRecreated++
}

// revertAccount restores the fields of the live UID.
func (a *stepApplier) revertAccount(action *nodepb.AccountRestoration) {
	access := a.resolveAccess(action.GetRow())
	isValidityUnchanged := access.Disabled == a.live.GetDisabled() && slices.Equal(access.Scopes, a.live.GetScopes())
	a.recordScopeChange(a.CommitTime, a.name, a.live.GetScopes(), access.Scopes)
	a.live.Scopes, a.live.Disabled = access.Scopes, access.Disabled
	document := action.Document
	if document != nil && a.written.GetDocument() {
		a.reportKeptWrite("", keptDocument)
		document = nil
	}
	if document != nil || !isValidityUnchanged {
		a.putAccount(document).ValidityUnchanged = isValidityUnchanged
		a.report.AccountsReverted++
	}
}

// putAccount writes the live row with a new revision, and the document unless it is nil.
func (a *stepApplier) putAccount(document []byte) *logentry.Mutation {
	a.live.Revision, a.live.UpdateTime = a.Sequence, a.CommitTime
	if document != nil {
		a.replaceDocument(logentry.OwnerKey(logentry.KindAccountDocument, a.name, a.live.GetUid()), document)
	}
	return a.putRow(logentry.NameKey(logentry.KindAccount, a.name), a.live)
}

func (a *stepApplier) restoreToken(targetUID uint64, action *nodepb.TokenRestoration) {
	uid := action.GetAccountUid()
	record := &tokenRecord{id: token.ID(action.GetTokenId()), account: a.name, uid: uid, row: new(logentry.TokenRow)}
	key := record.buildKey(logentry.KindToken)
	// At or below the watermark the token's revocation may be gone. The token's account must be live
	// exactly if it was at the target time, or the token would grant what neither state does.
	if record.id.Expiry() <= a.watermark || (a.live.GetUid() == uid) != (targetUID == uid) {
		a.report.TokensSkipped++
		return
	}
	switch found := a.getRow(key, record.row); {
	case !found:
		a.recreateToken(record, action)
	case action.Document == nil:
	case record.row.GetRevision() > a.fence.GetSequence():
		if a.isRevertedEarly(record, action) {
			a.resolvePendingWrites(record.id.String(), keptDocument)
		} else {
			a.reportKeptWrite(record.id.String(), keptDocument)
		}
	default:
		a.replaceTokenDocument(record, action.GetDocument(), a.Sequence)
		a.report.TokensReverted++
	}
}

func (a *stepApplier) recreateToken(record *tokenRecord, action *nodepb.TokenRestoration) {
	key := record.buildKey(logentry.KindToken)
	_, isDeleted := a.getValue(a.buildFencedTokenKey(record.uid, record.id))
	if isDeleted || a.mayGainKeptAccess(action) || a.ownsBlockedToken(record.uid) {
		a.reportKeptWrite(record.id.String(), keptDeletion)
		return
	}
	// Live state that lacks the issuance, as after a forced recovery, may lack a revocation too.
	target := action.GetRow()
	if !a.isIssuedTo(record.id, record.uid) {
		a.report.TokensSkipped++
		return
	}
	if target.IsFederationRule() && !a.reserveRuleName(a.CommitTime, record.id, target) {
		a.reportKeptWrite(record.id.String(), KeptFederationRule)
		return
	}
	// The revocation of the digest could not find the ID if the token was deleted then.
	if a.isDigestRevoked(record.id, record.account) && !a.isIDRevoked(record.id) {
		a.putRow(logentry.IDKey(logentry.KindTokenRevocation, record.id), &logentry.RevocationRow{Sequence: a.Sequence})
	}
	a.putRow(key, &logentry.TokenRow{
		Scopes: target.GetScopes(), Audiences: target.GetAudiences(), RevocationsPerMinute: target.GetRevocationsPerMinute(),
		WriteBytesPerMinute: target.GetWriteBytesPerMinute(), Imported: target.GetImported(), LifetimeSeconds: target.GetLifetimeSeconds(),
		CreatedSequence: target.GetCreatedSequence(), CreateTime: target.GetCreateTime(), Revision: a.Sequence,
		ClientSecret: target.GetClientSecret(), AncestorIds: target.GetAncestorIds(), AncestorSequence: target.GetAncestorSequence(),
		FederationRule: target.GetFederationRule(),
	})
	if len(action.GetDocument()) > 0 {
		a.putValue(record.buildKey(logentry.KindTokenDocument), action.GetDocument())
	}
	if record.uid != a.live.GetUid() && record.uid != a.scheduledUID {
		// The sweep may have finished with this deleted account already.
		a.scheduleSweep(a.CommitTime, a.name, record.uid)
		a.scheduledUID = record.uid
	}
	a.report.TokensRecreated++
}
