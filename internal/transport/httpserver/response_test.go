package httpserver

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAddHeaderEncodesAValueLikeTheMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value, now := rapid.StringOf(rapid.RuneFrom([]rune("a:é \t\r\n"))).Draw(t, "value"), time.Now()
		var expected, encoded bytes.Buffer
		(&Response{header: http.Header{"Name": {value}}}).encode(&expected, now)
		response := &Response{}
		response.AddHeader("Name", []byte(value))
		response.encode(&encoded, now)
		require.Equal(t, expected.String(), encoded.String())
	})
}
