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
	"github.com/tessaly/registry/internal/devtools/knownbug"
	"github.com/tessaly/registry/internal/nodepb"
)

// importAfterUnauthorizedRevocation returns the ID, and the sequence of its revocation by a principal of another prefix.
func (f *fixture) importAfterUnauthorizedRevocation() (id token.ID, sequence uint64) {
	f.write(createAccount("a"))
	id = buildImportedID("secret", "a", token.ExpiryAt(f.Now.Add(time.Hour)))
	f.requireOutcome(committed, newClient("tessaly:revoke:other/"), revokeToken(id.String()))
	sequence = f.Sequence
	require.Equal(f.t, committed, f.submitImportStep(id, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}}))
	return id, sequence
}

// A gateway of 31139cc stores no scopes or audiences for a token whose ID is revoked when its row arrives.
func TestImportDeletesAnUnauthorizedRevocationBeforeItPutsTheToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	id := buildImportedID("secret", "a", token.ExpiryAt(f.Now.Add(time.Hour)))
	f.requireOutcome(committed, newClient("tessaly:revoke:other/"), revokeToken(id.String()))
	step := &tessalyv1.ImportStep{TokenId: id[:], Token: &tessalyv1.ImportedToken{Account: "a"}}
	outcome, err := registry.Evaluate(f, f.GetEnvironment(),
		&nodepb.WriteRequest{Principal: operator, Operations: []*tessalyv1.Operation{{Kind: &tessalyv1.Operation_ImportStep{ImportStep: step}}}})
	require.NoError(t, err)
	for index := range outcome.Mutations {
		f.Rows.Apply(outcome.Mutations[index : index+1])
		require.False(t, f.Rows.Count(logentry.KindToken) > 0 && f.Rows.Count(logentry.KindTokenRevocation) > 0, "the token is revoked after mutations[%d]", index)
	}
	require.Equal(t, 1, f.Rows.Count(logentry.KindToken))
}

// Applying the revocation, or refusing it, would each break another promise. See journal/bug-prefix-revoker-blocks-imports.md.
func TestAcknowledgedRevocationCoversAnImportOutsideItsRevokersPrefixes(t *testing.T) {
	f := newFixture(t)
	id, _ := f.importAfterUnauthorizedRevocation()
	actual := f.getToken(id.String()).GetState()
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateRevoked.String(), actual.String()) })
}

func TestRecoveryReappliesNoRevocationThatAnImportHasRemoved(t *testing.T) {
	f := newFixture(t)
	id, sequence := f.importAfterUnauthorizedRevocation()
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: new(logentry.HistoryEnd)})
	f.mergeIDRevocation(id, sequence, "other/")
	require.Equal(t, stateActive, f.getToken(id.String()).GetState())
	f.mergeIDRevocation(id, sequence, "a", "other/")
	require.Equal(t, stateRevoked, f.getToken(id.String()).GetState())
}

func TestRecoveryReappliesAnUnrestrictedRevocationAfterAnImport(t *testing.T) {
	f := newFixture(t)
	id, sequence := f.importAfterUnauthorizedRevocation()
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: new(logentry.HistoryEnd)})
	f.mergeIDRevocation(id, sequence+1)
	require.Equal(t, stateRevoked, f.getToken(id.String()).GetState())
}

func (f *fixture) mergeIDRevocation(id token.ID, sequence uint64, revokerPrefixes ...string) {
	value, err := (&logentry.RevocationRow{Sequence: sequence, RevokerPrefixes: revokerPrefixes}).MarshalVT()
	require.NoError(f.t, err)
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{{Key: logentry.IDKey(logentry.KindTokenRevocation, id), Value: value}}})
}

func TestRevokerOfAPrefixCannotBlockAnImportAfterARecovery(t *testing.T) {
	f := newFixture(t)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", MissingUntil: f.Now.UnixNano()})
	id, _ := f.importAfterUnauthorizedRevocation()
	require.Equal(t, stateActive, f.getToken(id.String()).GetState())
}

func TestRevokerOfAPrefixHidesNoLostRevocation(t *testing.T) {
	for name, mergeLostRow := range map[string]func(*fixture, token.ID){
		"without a prefix":        func(f *fixture, id token.ID) { f.mergeIDRevocation(id, 1) },
		"of the account's prefix": func(f *fixture, id token.ID) { f.mergeIDRevocation(id, 1, "a") },
		"of a lost issuance": func(f *fixture, id token.ID) {
			f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildRevocation(t, logentry.IDKey(logentry.KindTokenMarker, id), 1)}})
		},
	} {
		f := newFixture(t)
		f.write(createAccount("a"))
		f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", MissingUntil: f.Now.UnixNano()})
		id := buildImportedID("secret", "a", token.ExpiryAt(f.Now.Add(time.Hour)))
		f.requireOutcome(committed, newClient("tessaly:revoke:other/"), revokeToken(id.String()))
		mergeLostRow(f, id)
		f.submitImportStep(id, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}})
		_, isRevoked, err := f.Get(logentry.IDKey(logentry.KindTokenRevocation, id))
		require.NoError(t, err)
		assert.True(t, isRevoked, name)
	}
}
