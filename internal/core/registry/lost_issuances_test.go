package registry_test

import (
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
