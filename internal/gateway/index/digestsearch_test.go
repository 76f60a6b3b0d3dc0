package index

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func searchDigests(x *Index, digests []token.Digest) []token.ID {
	search := x.NewDigestSearch(digests)
	for hasMore := true; hasMore; {
		hasMore = search.ScanPartition()
	}
	return search.Matches
}

func listDigests(count int) []token.Digest {
	digests := make([]token.Digest, count)
	for number := range digests {
		digests[number], _ = token.ComputeImportedDigest(fmt.Sprint(number))
	}
	return digests
}

func TestDigestSearchFindsExactlyTheTokensWithItsDigests(t *testing.T) {
	x := New(64)
	defer x.Free()
	digests := listDigests(3000)
	var expected []token.ID
	for number, digest := range digests {
		for _, expiry := range []token.Expiry{0, token.Expiry(1_800_000_000 + number), math.MaxUint32} {
			id := digest.BuildID(token.Slot(number), expiry)
			applyPut(t, x, logentry.TokenKey(logentry.KindToken, "a", 1, id), &logentry.TokenRow{CreatedSequence: 2})
			if number < 100 {
				expected = append(expected, id)
			}
			id[token.IDSize-1]++
			applyPut(t, x, logentry.TokenKey(logentry.KindToken, "a", 1, id), &logentry.TokenRow{CreatedSequence: 2})
		}
		applyPut(t, x, logentry.IDKey(logentry.KindTokenRevocation, digest.ID()), &logentry.RevocationRow{Sequence: 3})
	}
	require.ElementsMatch(t, expected, searchDigests(x, digests[:100]))
}

func BenchmarkDigestSearch(b *testing.B) {
	x := New(1)
	defer x.Free()
	for number := range *benchmarkTokenCount {
		x.tokens.setFlag(buildRandomID(number), flagExists, token.NoExpiry)
	}
	for _, digests := range [][]token.Digest{listDigests(1), listDigests(10_000)} {
		b.Run(fmt.Sprint("digests=", len(digests)), func(b *testing.B) {
			for b.Loop() {
				searchDigests(x, digests)
			}
		})
	}
}
