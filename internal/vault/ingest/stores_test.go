package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestOnlyAConfiguredAddressThatWasAdvertisedFollowsAChange(t *testing.T) {
	stores := &Stores{
		configured: map[string]string{"a1": "old:1", "b1": "proxy:1"},
		stores:     map[string]*Store{"a1": {Name: "a1"}, "b1": {Name: "b1"}, "c1": {Name: "c1"}},
	}
	for name, expected := range map[string][]string{"a1": {"old:1", "new:1"}, "b1": {"proxy:1"}, "c1": {"new:1"}} {
		for _, advertised := range []string{"old:1", "new:1"} {
			require.NoError(t, stores.updateMember(&nodepb.FeedStore{Name: name, NodeAddress: advertised}))
		}
		require.Equal(t, expected, stores.listAddresses(stores.stores[name]), "store=%s", name)
	}
}
