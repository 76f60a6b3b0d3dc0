package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseHeader(f *testing.F) {
	f.Add([]byte{formatVersion, 0, 2, 8, 1})
	f.Add([]byte{formatVersion, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, prefix []byte) {
		for _, block := range [][]byte{prefix, append(prefix[:len(prefix):len(prefix)], make([]byte, BlockSize)...)} {
			if _, err := ParseHeader(block); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	})
}
