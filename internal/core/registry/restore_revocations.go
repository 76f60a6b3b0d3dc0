package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// RevocationKinds lists every kind of row that holds a logentry.RevocationRow, broadest first.
var RevocationKinds = []logentry.Kind{
	logentry.KindPrefixRevocation, logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation, logentry.KindTokenRevocation,
}

// LostRowKinds lists the rows that a shard takes back after a recovery. Without KindSecretID, a revoked secret could be
// imported under another ID.
var LostRowKinds = append(slices.Clip(RevocationKinds), logentry.KindSecretID)

// lostRevocation is a decoded row of one of LostRowKinds, or of SendRevokedIssuances.
type lostRevocation struct {
	key      logentry.Key
	sequence uint64
	// commitTime, revokerPrefixes, requestHashes and replacementID are those of logentry.RevocationRow.
	commitTime      int64
	revokerPrefixes []string
	requestHashes   []uint64
	replacementID   []byte
	// secretID is the value of a KindSecretID row, which has no sequence.
	secretID token.ID
}

// ApplyLostRevocations evaluates archived revocations that the shard may have lost, for a job and from the vault copy
// copyName. Each covers the records that it covered then, and those of an uncommitted tail. A repeat changes nothing.
//
// A live operator has opened only the job's range to the vault. So a row outside it is ignored, unless MergeRevocations
// would take it from this copy too.
func ApplyLostRevocations(reader Reader, environment Environment, request *nodepb.ApplyLostRevocationsRequest, copyName string) (RestoreOutcome, error) {
	r := newRestorer(reader, environment)
	job, fence, rejection := r.findOpenJob(request.GetJobId())
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	revocations, rejection := decodeLostRevocations(request.GetRevocations())
	if rejection == nil {
		revocations, rejection = r.selectJobRevocations(revocations, fence, copyName)
	}
	if rejection != nil {
		return r.buildOutcome(rejection, job)
	}
	revocableNames := getFenceRange(fence)
	if r.isCopyPending(copyName) {
		revocableNames = NameRange{}
	}
	if r.revokeWildcardMatches(revocableNames) {
		outcome, err := r.buildOutcome(nil, job)
		outcome.NeedsRepeat = true
		return outcome, err
	}
	for _, revocation := range r.omitWildcardsOutsideRange(revocations) {
		if r.applyLostRow(revocation) {
			getReport(job).RevocationsReapplied++
		}
	}
	if len(r.mutations) > 0 {
		r.putJob(job)
	}
	return r.buildOutcome(nil, job)
}

// isCopyPending reports whether MergeRevocations would take revocations from a vault copy.
func (r *restorer) isCopyPending(copyName string) bool {
	recovery := r.getRecovery()
	return recovery.GetEpoch() != 0 && MayCopyMerge(recovery, copyName)
}

// selectJobRevocations returns the rows that a job may write. It rejects a missing revocation of a prefix that the range
// holds only in part, without which the job could make a revoked token valid.
func (r *restorer) selectJobRevocations(revocations []lostRevocation, fence *logentry.RestoreFence, copyName string) (selected []lostRevocation, err error) {
	recovery, names, isCopyPending := r.getRecovery(), getFenceRange(fence), r.isCopyPending(copyName)
	for index, revocation := range revocations {
		kind, isSelected := revocation.key.Kind, true
		switch {
		case revocation.sequence >= fence.GetSequence():
			return nil, newArgumentError("revocations[%d]: sequence=%d, expected less than the fence's %d", index, revocation.sequence, fence.GetSequence())
		case isCopyPending && revocation.sequence <= recovery.GetStartSequence():
		case kind == logentry.KindSecretID:
			isSelected = r.mayBeInRange(revocation.secretID, names)
		case kind == logentry.KindTokenRevocation || kind == logentry.KindTokenMarker:
			isSelected = r.mayBeInRange(revocation.key.TokenID, names)
		case kind != logentry.KindPrefixRevocation:
			isSelected = names.Contains(string(revocation.key.Name))
		default:
			covered := revocation.getRange()
			if isSelected = covered.Intersect(names) == covered; !isSelected && covered.Overlaps(names) && r.getRevokedThrough(kind, covered.Start) < revocation.sequence {
				return nil, newPreconditionError("the shard lacks a revocation of prefix=%q, which exceeds range %s; revoke that prefix again, or restore all of it", covered.Start, names)
			}
		}
		if isSelected {
			selected = append(selected, revocation)
		}
	}
	return selected, nil
}

// mayBeInRange is false if an ID, or the secret whose digest it is, belongs to a token of an account outside names.
func (r *restorer) mayBeInRange(id token.ID, names NameRange) bool {
	if bound, isImported := r.getBoundID(logentry.KindAlias, id); isImported {
		// The token may be on another shard, whose accounts are unknown here.
		name := r.getMarker(bound).GetAccount()
		return name != "" && names.Contains(name)
	}
	name := r.getMarker(id).GetAccount()
	return name == "" || names.Contains(name)
}

// applyLostRow writes a row unless the shard has it, and reports whether that has added a revocation.
func (r *restorer) applyLostRow(revocation lostRevocation) bool {
	if own := r.findUnsearchedWildcard(revocation); own != nil {
		own.Reapplied = true
		r.putRow(logentry.IDKey(logentry.KindTokenRevocation, revocation.key.TokenID), own)
		r.recordOperation("", len(r.mutations)-1)
	}
	firstMutation, name := len(r.mutations), ""
	switch revocation.key.Kind {
	case logentry.KindSecretID:
		r.keepSecretID(revocation.secretID)
	case logentry.KindTokenMarker:
		name = r.blockLostIssuance(revocation)
	default:
		name = r.reapplyRevocation(revocation)
	}
	if len(r.mutations) == firstMutation {
		return false
	}
	r.recordOperation(name, firstMutation)
	return revocation.key.Kind != logentry.KindSecretID
}

func decodeLostRevocations(rows []*logentry.Row) ([]lostRevocation, error) {
	if len(rows) > MaxRestoreBatchSteps {
		return nil, newArgumentError("revocations: count=%d, expected at most %d", len(rows), MaxRestoreBatchSteps)
	}
	revocations := make([]lostRevocation, len(rows))
	for index, row := range rows {
		var err error
		if revocations[index], err = decodeLostRevocation(row); err != nil {
			return nil, newArgumentError("revocations[%d]: %v", index, err)
		}
	}
	return revocations, nil
}

func decodeLostRevocation(row *logentry.Row) (lostRevocation, error) {
	key, err := logentry.ParseKey(row.GetKey())
	if err == nil && key.Kind == logentry.KindSecretID {
		id, err := logentry.DecodeAlias(key.TokenID, row.GetValue())
		return lostRevocation{key: key, secretID: id}, err
	}
	var value logentry.RevocationRow
	err = cmp.Or(err, value.UnmarshalVT(row.GetValue()), validateRevocationKey(key))
	return lostRevocation{
		key: key, sequence: value.GetSequence(), commitTime: value.GetCommitTime(), revokerPrefixes: value.GetRevokerPrefixes(), requestHashes: value.GetRequestHashes(),
		replacementID: value.GetReplacementId(),
	}, err
}

func validateRevocationKey(key logentry.Key) error {
	switch key.Kind {
	case logentry.KindTokenRevocation, logentry.KindTokenMarker:
		return nil
	case logentry.KindPrefixRevocation:
		return ValidatePrefix(string(key.Name))
	case logentry.KindAccountRevocation, logentry.KindAccountTokensRevocation:
		return ValidateName(string(key.Name))
	default:
		return fmt.Errorf("kind=%#x is not a revocation", key.Kind)
	}
}

// reapplyRevocation writes a revocation unless the shard has it or a later one, and returns the name that it concerns.
func (r *restorer) reapplyRevocation(revocation lostRevocation) (name string) {
	kind, row := revocation.key.Kind, revocation.buildRow()
	if kind == logentry.KindTokenRevocation {
		id := revocation.key.TokenID
		prefixes, isMissing := r.mergeWildcardPrefixes(id, revocation.revokerPrefixes)
		if !isMissing || id.Expiry() <= r.getWatermark() {
			return ""
		}
		// A secret with an alias was revoked by its token's ID, so the row of BuildImpliedTombstone replaces nothing.
		if revocation.sequence == 0 && r.checkNotImported(id) != nil {
			return ""
		}
		marker := r.getMarker(id)
		if marker.GetAccount() == "" {
			row.RevokerPrefixes = prefixes
		}
		if marker == nil {
			r.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{})
		} else if r.isDisregarded(revocation) {
			return ""
		}
		if row.Reapplied = true; len(revocation.replacementID) == len(id) {
			row.ReplacementId = revocation.replacementID
		}
		r.putRow(logentry.IDKey(kind, id), row)
		return marker.GetAccount()
	}
	name = string(revocation.key.Name)
	own := r.getNameRevocation(kind, name)
	if own.Includes(row) {
		return name
	}
	// A source log that has another entry at the revocation's sequence continues with entries of another history.
	row.Sequence = max(revocation.sequence, findEarlierSource(r.getRecovery(), revocation).GetPosition().GetSequence())
	if row.GetSequence() <= own.GetSequence() {
		return name
	}
	row.CommitTime = max(row.GetCommitTime(), own.GetCommitTime())
	switch r.putRow(logentry.NameKey(kind, name), row); kind {
	case logentry.KindPrefixRevocation:
		r.addPrefixLength(name)
	case logentry.KindAccountRevocation:
		r.revokeLaterTokens(name, row.GetSequence())
	default:
	}
	return name
}

// isDisregarded reports whether an import has removed a revocation of the ID, and this one's principals could not revoke that token either.
func (r *restorer) isDisregarded(revocation lostRevocation) bool {
	marker := r.getMarker(revocation.key.TokenID)
	return marker.GetUnauthorizedRevocationSequence() != 0 && !IsUnderRevokerPrefixes(marker.GetAccount(), revocation.revokerPrefixes)
}

func (l lostRevocation) buildRow() *logentry.RevocationRow {
	return &logentry.RevocationRow{Sequence: l.sequence, CommitTime: l.commitTime, RequestHashes: l.requestHashes}
}

// revokeLaterTokens revokes by ID the tokens that an account got while its revocation was lost. Only the account's row relates
// them to that revocation, so its deletion would change their state.
func (r *restorer) revokeLaterTokens(name string, revokedThrough uint64) {
	account := r.getAccountRow(name)
	if account == nil || account.GetCreatedSequence() > revokedThrough {
		return
	}
	r.scanAccountTokens(name, account.GetUid(), func(record *tokenRecord) bool {
		if record.row.GetCreatedSequence() > revokedThrough && record.id.Expiry() > r.getWatermark() && !r.isIDRevoked(record.id) {
			r.putRow(logentry.IDKey(logentry.KindTokenRevocation, record.id), &logentry.RevocationRow{Sequence: r.Sequence})
		}
		// The encoding adds a quarter to such small rows. The remaining tokens are invalid with and without the account's row.
		return r.mutationBytes < maxMutationBytes/2
	})
}
