package registry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/core/validity"
)

// A recovery can lose both the issuance of a token and the revocation of a name or prefix that covered it. A repeat of that
// issuance would give the same secret a sequence above the revocation's. So the machines that have the abandoned history also
// send a row for each such ID: its marker's key, with a logentry.RevocationRow that holds the token's created sequence.

// RowVisitor takes a row that is valid only during the call.
type RowVisitor = func(key, value []byte) error

// AbandonedHistory reads a vault copy or an abandoned replica.
type AbandonedHistory interface {
	// ScanRevocations visits the rows of a kind. Of several versions it selects the newest below endSequence.
	// It may omit a row of which no recovery can have lost any version.
	ScanRevocations(kind logentry.Kind, endSequence uint64, visit RowVisitor) error
	// ScanTokens visits every known version of the token rows of names.
	ScanTokens(names NameRange, visit RowVisitor) error
	// ScanDeletedTokens visits the issued IDs of which ScanTokens knows no row.
	ScanDeletedTokens(isSelected func(account string) bool, visit func(token.ID) error) error
}

// SendRevokedIssuances passes to send, in batches, the rows of the tokens that were issued and then revoked by name or
// prefix among the writes that one of the row's recoveries has lost.
func SendRevokedIssuances(history AbandonedHistory, row *logentry.RecoveryRow, send func([]*logentry.Row) error) error {
	scanner := issuanceScanner{history: history, send: send}
	for _, scanner.recovery = range ListRecoveries(row) {
		for _, kind := range RevocationKinds {
			if kind == logentry.KindTokenRevocation {
				continue
			}
			if err := history.ScanRevocations(kind, scanner.recovery.GetStartSequence(), scanner.visitRevocation); err != nil {
				return fmt.Errorf("send revoked issuances: epoch=%d: %w", scanner.recovery.GetEpoch(), err)
			}
		}
		if err := scanner.visitDeletedTokens(); err != nil {
			return fmt.Errorf("send deleted issuances: epoch=%d: %w", scanner.recovery.GetEpoch(), err)
		}
	}
	return scanner.flushRows()
}

type issuanceScanner struct {
	history  AbandonedHistory
	send     func([]*logentry.Row) error
	recovery *logentry.RecoveryRow
	rows     []*logentry.Row
	// revokedNames and revokedPrefixes are those of the revocations that recovery may have lost.
	revokedNames, revokedPrefixes []string
}

func (s *issuanceScanner) mayBeLost(sequence uint64) bool { return mayHaveLost(s.recovery, sequence) }

// mayHaveLost reports whether the entry at sequence is in the missing interval of one recovery.
func mayHaveLost(recovery *logentry.RecoveryRow, sequence uint64) bool {
	return sequence > getLastSurvivingSequence(recovery) && sequence < recovery.GetStartSequence()
}

func mayAnyHaveLost(row *logentry.RecoveryRow, sequence uint64) bool {
	return NewLossFilter(row)(sequence)
}

// NewLossFilter returns a function that reports whether a sequence is in the missing interval of any of the row's recoveries.
func NewLossFilter(row *logentry.RecoveryRow) func(sequence uint64) bool {
	recoveries := ListRecoveries(row)
	return func(sequence uint64) bool {
		return slices.ContainsFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return mayHaveLost(recovery, sequence) })
	}
}

func getLastSurvivingSequence(recovery *logentry.RecoveryRow) uint64 {
	source := recovery.GetSourceEnd()
	return max(cmp.Or(source.GetDivergedSequence(), source.GetCommittedSequence()+1)-1, validity.ImportedSequence)
}

// visitDeletedTokens adds the deleted tokens of the revoked names. Their sequences are unknown, but none of them was valid in the end.
func (s *issuanceScanner) visitDeletedTokens() error {
	names, prefixes := slices.Sorted(slices.Values(s.revokedNames)), s.revokedPrefixes
	if s.revokedNames, s.revokedPrefixes = nil, nil; len(names)+len(prefixes) == 0 {
		return nil
	}
	return s.history.ScanDeletedTokens(func(account string) bool {
		_, isNamed := slices.BinarySearch(names, account)
		return isNamed || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(account, prefix) })
	}, func(id token.ID) error { return s.addRow(id, getLastSurvivingSequence(s.recovery)) })
}

func (s *issuanceScanner) visitRevocation(key, value []byte) error {
	revocation, err := decodeLostRevocation(&logentry.Row{Key: key, Value: value})
	if err != nil || !s.mayBeLost(revocation.sequence) {
		return err
	}
	if name := string(revocation.key.Name); revocation.key.Kind == logentry.KindPrefixRevocation {
		s.revokedPrefixes = append(s.revokedPrefixes, name)
	} else {
		s.revokedNames = append(s.revokedNames, name)
	}
	return s.history.ScanTokens(revocation.getRange(), func(key, value []byte) error { return s.visitToken(key, value, revocation) })
}

func (s *issuanceScanner) visitToken(key, value []byte, revocation lostRevocation) error {
	var row logentry.TokenRow
	parsed, err := logentry.ParseKey(key)
	if err := cmp.Or(err, row.UnmarshalVT(value)); err != nil {
		return err
	}
	// An earlier release has recorded only the time at which the loss begins.
	created, hasSurvived := row.GetCreatedSequence(), s.recovery.GetSourceEnd() == nil && row.GetCreateTime() <= s.recovery.GetMissingSince()
	// After a rollback, a vault copy also has the tokens that have taken the same sequences again.
	isLater := s.recovery.GetSourceEnd().GetDivergedSequence() != 0 && revocation.commitTime != 0 && row.GetCreateTime() > revocation.commitTime
	if created > revocation.sequence || !s.mayBeLost(created) || hasSurvived || isLater {
		return nil
	}
	return s.addRow(parsed.TokenID, created)
}

func (s *issuanceScanner) addRow(id token.ID, createdSequence uint64) error {
	value, err := (&logentry.RevocationRow{Sequence: createdSequence}).MarshalVT()
	if err != nil {
		return err
	}
	if s.rows = append(s.rows, &logentry.Row{Key: logentry.IDKey(logentry.KindTokenMarker, id), Value: value}); len(s.rows) < MaxRestoreBatchSteps {
		return nil
	}
	return s.flushRows()
}

func (s *issuanceScanner) flushRows() error {
	rows := s.rows
	if s.rows = nil; len(rows) == 0 {
		return nil
	}
	return s.send(rows)
}

// blockLostIssuance keeps an ID from being issued again, or revokes it if that has happened. It returns the token's account.
func (r *restorer) blockLostIssuance(issuance lostRevocation) (name string) {
	id := issuance.key.TokenID
	marker := r.getMarker(id)
	// A revocation of the ID blocks an import only if it has no revoker prefixes, which the call below removes.
	if marker.GetAccount() == "" && !r.isIDRevoked(id) {
		if marker == nil && id.Expiry() > r.getWatermark() {
			r.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{})
		}
		return ""
	}
	// A token that both histories have deleted need not have been lost.
	if record := r.getTokenRecord(id); record == nil && marker.GetAccount() != "" && !mayAnyHaveLost(r.getRecovery(), issuance.sequence) ||
		record != nil && record.row.GetCreatedSequence() <= findLossSequence(r.getRecovery(), issuance.sequence) {
		return ""
	}
	issuance.key.Kind = logentry.KindTokenRevocation
	return r.reapplyRevocation(issuance)
}

// findLossSequence returns the sequence after which an issuance can repeat the lost one at createdSequence. An earlier row is the
// original, which has survived or was restored.
func findLossSequence(row *logentry.RecoveryRow, createdSequence uint64) uint64 {
	recoveries := ListRecoveries(row)
	index := slices.IndexFunc(recoveries, func(recovery *logentry.RecoveryRow) bool { return createdSequence <= recovery.GetStartSequence() })
	// Stores that were rolled back have taken repeats before their recovery.
	if index < 0 || recoveries[index].GetSourceEnd().GetDivergedSequence() != 0 {
		return createdSequence
	}
	return recoveries[index].GetStartSequence()
}

// checkNotRepeatedInQuarantine refuses an issuance that may repeat a lost one, if no quarantine would cover its token. The
// revocation of its ID may be lost too.
func (e *evaluator) checkNotRepeatedInQuarantine(request *tessalyv1.IssueTokenRequest, account *logentry.AccountRow) error {
	if request.GetTtl() != nil {
		return nil
	}
	if through := GetQuarantinedThrough(e.loadRecovery()); through == 0 || account.GetCreatedSequence() <= through || e.tokenGenerationTime > e.recovery.GetMissingUntil() {
		return nil
	}
	return apierror.New(tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"token_id=%s may predate a recovery that has lost its revocation; set a ttl instead, or repeat the issuance when the quarantine has ended", request.GetTokenId())
}
