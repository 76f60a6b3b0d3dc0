package fault

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseNames(f *testing.F) {
	f.Add("default,none", 1, 1)
	f.Add(drain+","+olderMajority, 2, 2)
	f.Fuzz(func(t *testing.T, list string, nodesPerZone, votersPerZone int) {
		// These two make ParseNames try a mount.
		if strings.Contains(list, "all") || strings.Contains(list, fullDisk) {
			return
		}
		if names, err := ParseNames(strings.Split(list, ","), nodesPerZone, votersPerZone); err == nil && len(names) > 0 {
			require.Subset(t, ListNames(), names)
			require.IsIncreasing(t, names)
		}
	})
}
