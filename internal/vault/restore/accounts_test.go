package restore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/vault/history"
)

// A linear search of the writers would exceed the package's timeout.
func TestAccountCountsTheWritesOfManyPrincipals(t *testing.T) {
	const principalCount = 500_000
	account := &accountChanges{writerIndexes: map[string]int{}}
	for index := range 2 * principalCount {
		writers := []history.Writer{{Principal: fmt.Sprint("token:", index%principalCount), WriteCount: 1}}
		account.addChange(&rowChange{key: logentry.Key{Kind: logentry.KindToken}, writers: writers}, maxBufferedRows)
	}
	require.Len(t, account.writers, principalCount)
	require.Equal(t, history.Writer{Principal: "token:7", WriteCount: 2}, account.writers[7])
	require.True(t, account.hasWriter("token:7"))
	require.False(t, account.hasWriter("token:"))
}
