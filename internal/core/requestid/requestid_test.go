package requestid

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIDsAreDistinctAndOrderedByTime(t *testing.T) {
	first := Generate()
	require.Regexp(t, "^[0-9A-V]{32}$", first)
	require.NotEqual(t, first, Generate())
	time.Sleep(2 * time.Millisecond)
	require.Less(t, first[:OrderedPrefixLength], Generate()[:OrderedPrefixLength])
}
