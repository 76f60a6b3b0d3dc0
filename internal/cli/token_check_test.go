package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenOnStdinMayHaveAByteOrderMark(t *testing.T) {
	for _, input := range []string{"ab", "\ufeffab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00b"} {
		actual, err := (&application{stdin: strings.NewReader(input)}).readToken(t.Context())
		require.NoError(t, err)
		require.Equal(t, "ab", actual)
	}
}
