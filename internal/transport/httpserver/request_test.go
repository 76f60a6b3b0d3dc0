package httpserver

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const typicalRequest = "GET /v1/auth?scope=a HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer secret\r\nUser-Agent: proxy\r\n\r\n"

// requireSameAsNetHTTP accepts that parser leaves input to net/http.
func requireSameAsNetHTTP(t require.TestingT, parser *requestParser, input string) {
	parsed, headerBytes := parser.parse([]byte(input))
	if parsed == nil {
		return
	}
	source := strings.NewReader(input)
	reader := bufio.NewReader(source)
	expected, err := http.ReadRequest(reader)
	require.NoError(t, err)
	require.Equal(t, len(input)-source.Len()-reader.Buffered(), headerBytes)
	expected.Body = nil
	require.Equal(t, expected, parsed)
}

func TestParserAgreesWithNetHTTP(t *testing.T) {
	names := rapid.SampledFrom([]string{
		"Host", "host", "Content-Length", "content-length", "Content-Length ", "Transfer-Encoding", "Trailer", "Connection", "Pragma",
		"Cache-Control", "a-b", "A-B", "A_b", " A", "", "é",
	})
	values := rapid.SampledFrom([]string{"", "1", " 01\t", "+1", "1, 1", "close", "a, Close", "no-cache", "chunked", "a:b", "a\rb", "a\nb", "\x00", "é"})
	lineEnds := rapid.SampledFrom([]string{lineEnd, lineEnd, lineEnd, lineEnd, lineEnd, "\n", "\r", lineEnd + " "})
	targets := rapid.SampledFrom([]string{"/", "/a?b=c", "/a%2Fb?", "//a/b", "/%", "/a#b", "/a b", "/\n", "*", "", "http://a/"})
	var parser requestParser
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			input := rapid.SampledFrom([]string{"GET", "POST", "PRI", "CONNECT", "\nGET"}).Draw(t, "method") + " " + targets.Draw(t, "target") + " HTTP/1.1\r\n"
			for range rapid.IntRange(0, 4).Draw(t, "field_count") {
				input += names.Draw(t, "name") + ":" + values.Draw(t, "value") + lineEnds.Draw(t, "line_end")
			}
			requireSameAsNetHTTP(t, &parser, input+lineEnd+typicalRequest)
		}
	})
}

func FuzzParserAgreesWithNetHTTP(f *testing.F) {
	f.Add(typicalRequest, "POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nConnection: close\r\nPragma: no-cache\r\nA: 1\r\na: 2\r\n\r\nb")
	f.Fuzz(func(t *testing.T, first, second string) {
		var parser requestParser
		requireSameAsNetHTTP(t, &parser, first)
		requireSameAsNetHTTP(t, &parser, second)
	})
}

func TestParserAllocatesOnlyTheTextOfARequest(t *testing.T) {
	var parser requestParser
	input := []byte(typicalRequest)
	request, headerBytes := parser.parse(input)
	require.Equal(t, len(input), headerBytes)
	authorization := request.Header.Get("Authorization")
	require.InDelta(t, 1, testing.AllocsPerRun(100, func() { parser.parse(input) }), 0)
	clear(input)
	require.Equal(t, "Bearer secret", authorization)
}
