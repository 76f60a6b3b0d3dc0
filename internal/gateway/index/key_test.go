package index

import (
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/token"
)

func drawID(t *rapid.T) token.ID {
	return token.ID(rapid.SliceOfN(rapid.Byte(), token.IDSize, token.IDSize).Draw(t, "id"))
}

func TestEveryBitOfAnIDIdentifiesTheToken(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := New(token.MaxShardCount)
		defer index.Free()
		id := drawID(t)
		applyPut(t, index, logentry.TokenKey(logentry.KindToken, "a", 1, id), &logentry.TokenRow{CreatedSequence: 1})
		var record Record
		index.Lookup(&id, &record, new(Storage))
		require.True(t, record.Facts.Exists)
		for bit := range 8 * token.IDSize {
			other := id
			other[bit/8] ^= 1 << (bit % 8)
			index.Lookup(&other, &record, new(Storage))
			require.False(t, record.Facts.Exists, "bit=%d", bit)
		}
	})
}

// The bound on collisions holds only for the full 128-bit sum, with a multiplier that differs between tables.
func TestKeyIsTheSumWithASecretMultiple(t *testing.T) {
	decodeInteger := func(littleEndian []byte) *big.Int {
		bigEndian := slices.Clone(littleEndian)
		slices.Reverse(bigEndian)
		return new(big.Int).SetBytes(bigEndian)
	}
	rapid.Check(t, func(t *rapid.T) {
		encoder, other, id := newKeyEncoder(), newKeyEncoder(), drawID(t)
		require.NotEqual(t, encoder.multiplier.high, other.multiplier.high)
		require.NotEqual(t, encoder.multiplier.low, other.multiplier.low)
		sum := decodeInteger(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, encoder.multiplier.low), encoder.multiplier.high))
		require.EqualValues(t, 1, sum.Bit(0))
		sum.Mul(sum, big.NewInt(int64(id.Expiry())<<slotBits|int64(id.Slot()))).Add(sum, decodeInteger(id[token.IDSize-digestSize:]))
		sum.Mod(sum, new(big.Int).Lsh(big.NewInt(1), 8*digestSize))
		key, _ := encoder.encodeID(&id)
		require.Equal(t, sum.String(), decodeInteger(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, key.low), key.high)).String())
	})
}
