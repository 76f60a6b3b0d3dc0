package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
)

func TestRecoveryRefusesAReplacementOfTheFirstRelease(t *testing.T) {
	current := NewUnplacedTopology("cluster", 1)
	current.Nodes = []*nodepb.Node{{Name: "a1", Zone: "a", StoreId: 1, Gateway: true, FormatLevel: logentry.FormatLevel}}
	_, err := PlanRecovery(current, Recovery{Epoch: 7, Reachable: []*nodepb.Node{{Name: "a1", Zone: "a", StoreId: 2, Gateway: true}}})
	require.ErrorContains(t, err, "format_level=0")
}
