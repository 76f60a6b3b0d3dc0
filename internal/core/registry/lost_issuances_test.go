package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

// A replica reports its deleted tokens with the last surviving sequence, which is 1 if an earlier release has recorded no source.
func TestReplicaRevokesNoRestoredTokenThatItHasDeleted(t *testing.T) {
	for _, source := range []*logentry.HistoryEnd{nil, {DivergedSequence: 2}} {
		f := newFixture(t)
		f.write(createAccount("a"))
		f.write(revokeAccountTokens("a"))
		earlier := f.issue("a", time.Hour)
		f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: source})
		repeated := f.issue("a", time.Hour)
		for text, expected := range map[string]bool{earlier: source != nil, repeated: true} {
			id, err := registry.ParseTokenID("token_id", text)
			require.NoError(t, err)
			f.mergeRevocations("", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildRevocation(t, logentry.IDKey(logentry.KindTokenMarker, id), 1)}})
			require.Equal(t, expected, f.getToken(text).GetState() == stateRevoked, "source=%v", source)
		}
	}
}

// A vault copy has the revocation from before a rollback, and from the epoch's image a token that took a lower sequence after it.
func TestLostRevocationSparesADeletedTokenFromAfterTheRollback(t *testing.T) {
	for _, followsRevocation := range []bool{true, false} {
		f := newFixture(t)
		uid := f.write(createAccount("a")).GetAccountUid()
		id, err := registry.ParseTokenID("token_id", f.issue("a", time.Hour))
		require.NoError(t, err)
		key, target := logentry.TokenKey(logentry.KindToken, "a", uid, id), maps.Clone(f.Rows)
		revocation := &logentry.RevocationRow{Sequence: f.Sequence + 1, CommitTime: f.GetEnvironment().CommitTime}
		if followsRevocation {
			revocation.CommitTime -= int64(time.Second)
		}
		value, err := revocation.MarshalVT()
		require.NoError(t, err)
		recovery := &logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: &logentry.HistoryEnd{DivergedSequence: f.Sequence}}
		f.write(deleteToken(id.String()))
		f.startEpoch(recovery)

		history := revokedTokenHistory{
			token:      &logentry.Row{Key: key, Value: target[string(key)]},
			revocation: &logentry.Row{Key: logentry.NameKey(logentry.KindAccountTokensRevocation, "a"), Value: value},
		}
		require.NoError(t, registry.SendRevokedIssuances(history, recovery, func(rows []*logentry.Row) error {
			f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: rows})
			return nil
		}))
		_, isRevoked := f.Rows[string(logentry.IDKey(logentry.KindTokenRevocation, id))]
		require.Equal(t, !followsRevocation, isRevoked)
	}
}
