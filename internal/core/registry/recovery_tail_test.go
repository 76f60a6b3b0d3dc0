package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

// startUncommittedTail returns the end of a log whose further entries are not known to have committed.
func (f *fixture) startUncommittedTail() *logentry.HistoryEnd {
	end := &logentry.HistoryEnd{CommittedSequence: f.Sequence, CommittedTime: f.GetEnvironment().CommitTime}
	f.advanceTime(time.Second)
	return end
}

func (f *fixture) recoverFromTail(end *logentry.HistoryEnd) *logentry.RecoveryRow {
	end.Position = &logentry.Position{Sequence: f.Sequence}
	row := &logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: end}
	f.startEpoch(row)
	return row
}

func (f *fixture) mergeBoundedRevocation(row *logentry.Row, commitTime int64) {
	rows := []*logentry.Row{row}
	require.NoError(f.t, registry.BoundLostRevocations(f, rows, []int64{commitTime}))
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: rows})
}

func TestLostRevocationCoversTheUncommittedTail(t *testing.T) {
	for _, kind := range []logentry.Kind{logentry.KindAccountTokensRevocation, logentry.KindPrefixRevocation, logentry.KindAccountRevocation} {
		for offset := range uint64(3) {
			f := newFixture(t)
			f.write(createAccount("committed"))
			end := f.startUncommittedTail()
			unrelated := f.issue("committed", time.Hour)
			f.write(createAccount("a"))
			issued, replacement := f.issue("a", time.Hour), f.generateID("a", time.Hour)
			f.write(rotateToken(f.issue("a", time.Hour), replacement))
			f.recoverFromTail(end)
			later := f.issue("a", time.Hour)
			// A deposed leader's entries can have later times than its successor's.
			f.mergeBoundedRevocation(buildRevocation(t, logentry.NameKey(kind, "a"), end.GetCommittedSequence()+1+offset), end.GetCommittedTime()+1)

			for id, isRevoked := range map[string]bool{issued: true, replacement: true, unrelated: false, later: kind == logentry.KindAccountRevocation} {
				assert.Equal(t, isRevoked, f.getToken(id).GetState() == stateRevoked, "kind=%#x offset=%d", kind, offset)
			}
		}
	}
}

func TestRevocationThatPrecedesATokenOfTheTailSparesIt(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		f := newFixture(t)
		f.write(createAccount("a"))
		end := f.startUncommittedTail()
		// A revocation that an undetected rollback lost is older than the committed part of the log.
		commitTime := end.GetCommittedTime() - 1
		if !isRolledBack {
			commitTime = f.GetEnvironment().CommitTime
			f.write(revokeAccountTokens("a"))
		}
		later := f.issue("a", time.Hour)
		f.recoverFromTail(end)
		f.mergeBoundedRevocation(buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, "a"), end.GetCommittedSequence()+1), commitTime)
		require.Equal(t, stateActive, f.getToken(later).GetState(), "is_rolled_back=%t", isRolledBack)
	}
}

// revokedTokenHistory is a registry.AbandonedHistory with one token and one revocation.
type revokedTokenHistory struct{ token, revocation *logentry.Row }

func (h revokedTokenHistory) ScanRevocations(kind logentry.Kind, _ uint64, visit registry.RowVisitor) error {
	if kind != logentry.KindOf(h.revocation.GetKey()) {
		return nil
	}
	return visit(h.revocation.GetKey(), h.revocation.GetValue())
}

func (h revokedTokenHistory) ScanTokens(_ registry.NameRange, visit registry.RowVisitor) error {
	return visit(h.token.GetKey(), h.token.GetValue())
}

func TestRevokedIssuanceWithASequenceOfTheTailCannotBeRepeated(t *testing.T) {
	f := newFixture(t)
	uid := f.write(createAccount("a")).GetAccountUid()
	end := f.startUncommittedTail()
	f.write(createAccount("b"))
	f.write(createAccount("c"))
	recovery := f.recoverFromTail(end)

	id, err := registry.ParseTokenID("token_id", f.generateID("a", time.Hour))
	require.NoError(t, err)
	value, err := (&logentry.TokenRow{CreatedSequence: end.GetCommittedSequence() + 1}).MarshalVT()
	require.NoError(t, err)
	history := revokedTokenHistory{
		token:      &logentry.Row{Key: logentry.TokenKey(logentry.KindToken, "a", uid, id), Value: value},
		revocation: buildRevocation(t, logentry.NameKey(logentry.KindAccountTokensRevocation, "a"), end.GetCommittedSequence()+2),
	}
	require.NoError(t, registry.SendRevokedIssuances(history, recovery, func(rows []*logentry.Row) error {
		f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: rows})
		return nil
	}))
	f.requireOutcome(tessalyv1.ErrorReason_ERROR_REASON_FAILED_PRECONDITION, operator, issueToken("a", id.String()))
}

func (revokedTokenHistory) ScanDeletedTokens(func(string) bool, func(token.ID) error) error {
	return nil
}
