package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestBatchFingerprintIgnoresOnlyTheCommitTimeOfAWildcard(t *testing.T) {
	buildWildcardKey := func(firstByte byte) []byte {
		return logentry.IDKey(logentry.KindTokenRevocation, token.Digest{firstByte}.BuildWildcardID())
	}
	compute := func(shard uint32, epoch uint64, key []byte, commitTime int64, revokerPrefixes ...string) [32]byte {
		value, err := (&logentry.RevocationRow{CommitTime: commitTime, RevokerPrefixes: revokerPrefixes}).MarshalVT()
		require.NoError(t, err)
		return computeBatchFingerprint(shard, epoch, []sharedRevocation{{&logentry.Row{Key: key, Value: value}, commitTime}})
	}
	wildcard, prefix := buildWildcardKey(1), logentry.NameKey(logentry.KindPrefixRevocation, "app/")
	require.Equal(t, compute(0, 1, wildcard, 1), compute(0, 1, wildcard, 2))
	fingerprints := map[[32]byte]bool{}
	for index, fingerprint := range [][32]byte{
		compute(0, 1, wildcard, 1), compute(1, 1, wildcard, 1), compute(0, 2, wildcard, 1), compute(0, 1, buildWildcardKey(2), 1),
		compute(0, 1, wildcard, 1, "app/"), compute(0, 1, prefix, 1), compute(0, 1, prefix, 2),
	} {
		require.NotContains(t, fingerprints, fingerprint, "index=%d", index)
		fingerprints[fingerprint] = true
	}
}
