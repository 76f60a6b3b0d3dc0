package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// While another store's clock is 50 ms ahead, a leader's commit times often advance by 1 ns.
func TestPauseOfTheVaultWithinAShortFrozenRunIsNoMismatch(t *testing.T) {
	f := newFixture(t, 1)
	f.runCluster(2, 50*time.Millisecond)
	var frozen [][]byte
	for range 3 {
		frozen = append(frozen, f.log.Add(putDocument("account", []byte("document"), f.clock.Now())))
	}
	for index, delay := range []time.Duration{0, 3 * time.Second, 500 * time.Millisecond} {
		f.clock.Advance(delay)
		require.NoError(t, f.shard.Append(t.Context(), frozen[index:index+1]))
	}
	f.runCluster(2, 0)
	require.Empty(t, f.shard.ListClockMismatches())
}
