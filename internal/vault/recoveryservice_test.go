package vault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/nodepb"
)

func TestSeedThatAnswersWithoutTheRecoveryIsUnconfirmed(t *testing.T) {
	unconfirmed := findUnconfirmedSeeds(map[string]*nodepb.ListImportsResponse{
		"current":     {SeedNames: map[uint32]string{0: "current", 1: "outdated", 2: "unreachable"}},
		"outdated":    {},
		"unreachable": nil,
	})
	require.Equal(t, map[uint32]string{1: "outdated", 2: "unreachable"}, unconfirmed)
}
