package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestLostRevocationOfADigestRevokesItsNativeToken(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("app/inside"), createAccount("outside"))
	inside, outside, merged := f.issue("app/inside", time.Hour), f.issue("outside", time.Hour), f.issue("outside", time.Hour)
	sequence := f.Sequence
	buildWildcardRow := func(idText string) *logentry.Row {
		id, err := registry.ParseTokenID("token_id", idText)
		require.NoError(t, err)
		return buildRevocation(t, logentry.IDKey(logentry.KindTokenRevocation, id.Digest().BuildWildcardID()), sequence)
	}
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "app/"})
	require.Nil(t, f.applyLostRevocations("job", buildWildcardRow(inside), buildWildcardRow(outside)).GetError())
	require.Equal(t, stateRevoked, f.getToken(inside).GetState())

	f.startEpoch(&logentry.RecoveryRow{AcceptedBy: "operator:root"})
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildWildcardRow(merged)}})
	require.Equal(t, stateRevoked, f.getToken(merged).GetState())
	require.Equal(t, stateActive, f.getToken(outside).GetState(), "a job revokes nothing outside its range")
	f.mergeRevocations("a", &nodepb.MergeRevocationsRequest{Revocations: []*logentry.Row{buildWildcardRow(outside)}})
	require.Equal(t, stateRevoked, f.getToken(outside).GetState())
}
