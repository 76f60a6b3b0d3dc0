package token

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodePayloadAgreesWithBase32ForEveryByteAtEveryIndex(t *testing.T) {
	for _, filler := range []string{"a", "z", "2", "7"} {
		for index := len(Prefix); index < Length; index++ {
			for value := range 256 {
				text := [Length]byte([]byte(Prefix + strings.Repeat(filler, Length-len(Prefix))))
				text[index] = byte(value)
				var actual, expected [payloadSize]byte
				isValid := strings.IndexByte(alphabet, byte(value)) >= 0
				if decodePayload(&actual, &text) != isValid {
					require.Fail(t, "wrong validity", "index=%d, value=%d, expected %t", index, value, isValid)
				}
				if isValid {
					_, err := encoding.Decode(expected[:], text[len(Prefix):])
					require.NoError(t, err)
					require.Equal(t, expected, actual, "index=%d, value=%d", index, value)
				}
			}
		}
	}
}
