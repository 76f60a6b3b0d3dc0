package index

import (
	"strconv"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestSharedTextIsACopyOfItsOwnInput(t *testing.T) {
	input := []byte("payments:read")
	shared := shareText(unsafe.String(unsafe.SliceData(input), len(input)))
	clear(input)
	require.Equal(t, "payments:read", shared)
	// Many of these share a slot.
	for number := range 2 * len(sharedTexts) {
		text := strconv.Itoa(number)
		if t.Cleanup(func() { unshareText(text) }); shareText(text) != text {
			require.Fail(t, "another text was returned", "text=%q", text)
		}
	}
}
