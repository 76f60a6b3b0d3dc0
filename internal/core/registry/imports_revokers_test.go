package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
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

func TestRecoveryReappliesNoRevocationThatAnImportHasRemoved(t *testing.T) {
	f := newFixture(t)
	id, sequence := f.importAfterUnauthorizedRevocation()
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", SourceEnd: new(logentry.HistoryEnd)})
	for offset, expected := range []tessalyv1.RecordState{stateActive, stateRevoked} {
		revocation := buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id), sequence+uint64(offset))
		f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{revocation}})
		require.Equal(t, expected, f.getToken(id.String()).GetState())
	}
}

func TestRevokerOfAPrefixCannotBlockAnImportAfterARecovery(t *testing.T) {
	f := newFixture(t)
	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root", MissingUntil: f.Now.UnixNano()})
	id, _ := f.importAfterUnauthorizedRevocation()
	actual := f.getToken(id.String()).GetState()
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, stateActive, actual) })
}
