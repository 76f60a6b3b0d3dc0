package registry

import (
	"cmp"
	"fmt"

	"github.com/tessaly/registry/internal/core/logentry"
)

// A recovery can lose both the issuance of a token and the revocation of a name or prefix that covered it. A repeat of that
// issuance would give the same secret a sequence above the revocation's. So the machines that have the abandoned history also
// send a row for each such ID: its marker's key, with a logentry.RevocationRow that holds the token's created sequence.

// RowVisitor takes a row that is valid only during the call.
type RowVisitor = func(key, value []byte) error

// AbandonedHistory reads a vault copy or an abandoned replica.
type AbandonedHistory interface {
	// ScanRevocations visits the rows of a kind. Of several versions it selects the newest below endSequence.
	ScanRevocations(kind logentry.Kind, endSequence uint64, visit RowVisitor) error
	// ScanTokens visits every known version of the token rows of names.
	ScanTokens(names NameRange, visit RowVisitor) error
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
	}
	return scanner.flushRows()
}

type issuanceScanner struct {
	history  AbandonedHistory
	send     func([]*logentry.Row) error
	recovery *logentry.RecoveryRow
	rows     []*logentry.Row
}

func (s *issuanceScanner) mayBeLost(sequence uint64) bool {
	return sequence > max(s.recovery.GetSourceEnd().GetCommittedSequence(), importedSequence) && sequence < s.recovery.GetStartSequence()
}

func (s *issuanceScanner) visitRevocation(key, value []byte) error {
	revocation, err := decodeLostRevocation(&logentry.Row{Key: key, Value: value})
	if err != nil || !s.mayBeLost(revocation.sequence) {
		return err
	}
	return s.history.ScanTokens(revocation.getRange(), func(key, value []byte) error { return s.visitToken(key, value, revocation.sequence) })
}

func (s *issuanceScanner) visitToken(key, value []byte, revokedThrough uint64) error {
	var row logentry.TokenRow
	parsed, err := logentry.ParseKey(key)
	if err := cmp.Or(err, row.UnmarshalVT(value)); err != nil {
		return err
	}
	// An earlier release has recorded only the time at which the loss begins.
	created, hasSurvived := row.GetCreatedSequence(), s.recovery.GetSourceEnd() == nil && row.GetCreateTime() <= s.recovery.GetMissingSince()
	if created > revokedThrough || !s.mayBeLost(created) || hasSurvived {
		return nil
	}
	if value, err = (&logentry.RevocationRow{Sequence: created}).MarshalVT(); err != nil {
		return err
	}
	if s.rows = append(s.rows, &logentry.Row{Key: logentry.IDKey(logentry.KindTokenMarker, parsed.TokenID), Value: value}); len(s.rows) < MaxRestoreBatchSteps {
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
	if marker.GetAccount() == "" {
		if marker == nil && id.Expiry() > r.getWatermark() {
			r.putRow(logentry.IDKey(logentry.KindTokenMarker, id), &logentry.TokenMarkerRow{})
		}
		return ""
	}
	record := tokenRecord{id: id, account: marker.GetAccount(), uid: marker.GetAccountUid(), row: new(logentry.TokenRow)}
	if r.getRow(record.buildKey(logentry.KindToken), record.row) && record.row.GetCreatedSequence() <= issuance.sequence {
		return ""
	}
	issuance.key.Kind = logentry.KindTokenRevocation
	return r.reapplyRevocation(issuance)
}
