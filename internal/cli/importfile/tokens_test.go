package importfile

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessaly/registry/client"
)

// expandDigests replaces $1 and $2 with two digests.
var expandDigests = strings.NewReplacer("$1", client.ComputeSHA256("first"), "$2", client.ComputeSHA256("second")).Replace

func TestTokenFilesAsPeopleSaveThemGiveTheSameRecords(t *testing.T) {
	const exported = "account,sha256,scopes,audiences,expire_time,revoked\n" +
		"a/b,$1,\"{write,read}\",\"{\"\"x,y\"\"}\",2030-01-31 17:30:00.5+05:30,f\n" + ",$2,,,,t\n"
	const jsonLines = `{"account": "a/b", "sha256": "$1", "scopes": ["read", "write"], "audiences": ["x,y"], "expire_time": "2030-01-31T12:00:00.5Z"}` + "\n" +
		`{"sha256": "$2", "revoked": true, "expire_time": null}`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandDigests(exported))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"PostgreSQL": exported, "JSON Lines": jsonLines, "UTF-16": utf16, "CR": strings.ReplaceAll(exported, "\n", "\r"),
		"JSON with a number":            strings.Replace(jsonLines, "true", "1", 1),
		"BOM, CRLF and blank rows":      ByteOrderMark + strings.ReplaceAll("\n"+exported, "\n", "\r\n,,,,,\r\n\r\n"),
		"JSON with a BOM and CRLF":      ByteOrderMark + strings.ReplaceAll("\n"+jsonLines, "\n", "\r\n\r\n"),
		"a title, semicolons and space": "Tokens\nsep=;\n SHA256; Account; Expire Time; Scopes; Audiences; Revoked;\n$1; a/b ;2030-01-31 12:00:00.5+00;read write;\"[\"\"x,y\"\"]\";FALSE;\n$2;;;;;TRUE;",
		"tabs":                          "account\tsha256\tscopes\taudiences\texpire_time\trevoked\na/b\t$1\t{read,write}\t\"{\"\"x,y\"\"}\"\t2030-01-31T12:00:00.5Z\t\n\t$2\t\t\t\t1\n",
	} {
		lines := slices.Collect(ReadTokenLines(strings.NewReader(expandDigests(content))))
		require.Len(t, lines, 2, name)
		require.NoError(t, lines[0].Err, name)
		require.NoError(t, lines[1].Err, name)
		first := lines[0].Token
		require.Equal(t, []any{"a/b", expandDigests("$1"), []string{"read", "write"}, []string{"x,y"}, time.Date(2030, 1, 31, 12, 0, 0, 5e8, time.UTC), false},
			[]any{first.Account, first.SHA256, first.Scopes, first.Audiences, first.ExpireTime.UTC(), lines[0].IsRevoked}, name)
		require.Equal(t, []any{expandDigests("$2"), true}, []any{lines[1].Token.SHA256, lines[1].IsRevoked}, name)
	}
}

func TestCSVDocumentsAreExact(t *testing.T) {
	for content, expected := range map[string]string{
		"account,sha256,document\na,$1,  owner: a \n":                            "  owner: a ",
		"document,account,sha256\n  owner: a,a,$1\n":                             "  owner: a",
		"account,sha256,document\na,$1,\"a\r\n\"\"b\"\"\r\r\n\ufeffc\n\"\r\n":    "a\r\n\"b\"\r\r\n\ufeffc\n",
		"document,account,sha256\n\ufeffdocument,account,sha256\n\ufeffa,a,$1\n": "\ufeffa",
		"account, sha256, document\na, $1, owner: a\n":                           "owner: a",
		"account,sha256,document\na, $1, \" owner: a\"\n":                        " owner: a",
		"account,sha256,document\na, \"$1\",  owner: a\n":                        "  owner: a",
		"account,sha256,document\n\r\n\"a\n\", \"$1\",  \r\n":                    "  ",
		"\"account\", \"sha256\", \"document\"\na, $1, owner: a\n":               "owner: a",
		"account\tsha256\tdocument\na\t$1\t owner: a\n":                          " owner: a",
		"account,sha256,document\ra,$1,\"a\rb\nc\r\nd\n\re\"\r":                  "a\rb\nc\r\nd\n\re",
	} {
		lines := slices.Collect(ReadTokenLines(strings.NewReader(expandDigests(content))))
		require.Len(t, lines, 1, content)
		require.NoError(t, lines[0].Err, content)
		require.Equal(t, expected, string(lines[0].Token.Document), content)
	}
}

func TestBadTokenRecordIsReportedWithItsLine(t *testing.T) {
	for _, example := range []struct {
		content, expectedError string
		expectedLine           int
	}{
		{"a,$1\n", "CSV header", 1},
		{"", "CSV header", 1},
		{"name,hash\n", "CSV header", 1},
		{"\naccount,sha256,expires_at\n", `unknown column "expires_at"`, 2},
		{"account,sha256,account\n", "repeated", 1},
		{"account,sha256,expire_time\n\na,$1\n", `none for column "expire_time"`, 3},
		{"account,sha256,revoked\na,$1,f\na,$2,", "may be truncated", 3},
		{"account,sha256\na,$1,extra\n", "cell 3", 2},
		{"account,sha256,document\na,$1,\"two\nlines\"\na,sk_live_secret,\n", "sha256: length=14", 4},
		{"account,sha256\na,\"$1\n", "quoted-field", 2},
		{"account,sha256,expire_time\na,$1,2030-01-31 12:00:00\n", "UTC offset", 2},
		{"account,sha256,expire_time\na,$1,0001-01-01T00:00:00Z\n", "after 1970", 2},
		{"account;sha256;audiences\na;$1;x,y\n", "ambiguous", 2},
		{"account,sha256,revoked\na,$1,2030-01-31\n", "true or false", 2},
		{"account,sha256,scopes\na,$1,tessaly:check\n", "reserved", 2},
		{`{"account": "a", "sha256": "$1"}` + "\n\n" + `{"account": "a", "sha256": "$2", "expires": 1}`, `unknown key "expires"`, 3},
		{`{"account": "a", "sha256": "$1", "revoked": true, "revoked": false}`, "repeated", 1},
		{`{"account": "a", "sha256": "$1", "expire_time": 1900000000}`, "JSON number", 1},
		{`{"account": "a", "sha256": "$1", "scopes": []}`, "scopes is an empty list", 1},
		{"account,sha256,scopes\na,$1,{}", "scopes is an empty list", 2},
		{`{"account": "a", "sha256": "$1"} {}`, "one complete JSON object", 1},
	} {
		lines := slices.Collect(ReadTokenLines(strings.NewReader(expandDigests(example.content))))
		require.NotEmpty(t, lines, example.content)
		last := lines[len(lines)-1]
		require.ErrorContains(t, last.Err, example.expectedError, example.content)
		require.NotContains(t, last.Err.Error(), "sk_live_secret")
		require.Equal(t, example.expectedLine, last.Number, example.content)
	}
}

func TestEscapedUnpairedSurrogateInATokenDocumentIsRefused(t *testing.T) {
	lines := slices.Collect(ReadTokenLines(strings.NewReader(expandDigests(`{"account": "a", "sha256": "$1", "document": "x\ud83dy"}
{"account": "a", "sha256": "$1", "document": "\ude00"}
{"account": "a", "sha256": "$1", "document":  " \ud83d\ude00\ufffd\u0000\\ud83d\/ "}
{"document": "x\ud83dy", "sha256": "$2", "revoked": true}`))))
	require.Len(t, lines, 4)
	require.ErrorContains(t, lines[0].Err, "unpaired surrogate")
	require.ErrorContains(t, lines[1].Err, "unpaired surrogate")
	require.NoError(t, lines[2].Err)
	require.Equal(t, " \U0001F600\ufffd\x00\\ud83d/ ", string(lines[2].Token.Document))
	require.NoError(t, lines[3].Err)
	require.True(t, lines[3].IsRevoked)
}

func TestReadErrorInACSVRecordIsReportedAtItsFirstLine(t *testing.T) {
	row := strings.Repeat("ab", 32) + ",ledger,"
	for _, partialRecord := range []string{"", row[:20], row + "\"first\n", row + "\"first\nsecond"} {
		input := io.MultiReader(strings.NewReader("sha256,account,document\n"+row+"text\n"+partialRecord), iotest.ErrReader(iotest.ErrTimeout))
		lines := slices.Collect(ReadTokenLines(input))
		require.Len(t, lines, 2, "partialRecord=%q", partialRecord)
		require.ErrorIs(t, lines[1].Err, iotest.ErrTimeout)
		require.Equal(t, 3, lines[1].Number, "partialRecord=%q", partialRecord)
	}
}

func TestRevokedRecordReadsOnlyItsDigest(t *testing.T) {
	for _, content := range []string{
		"account,sha256,revoked\njos\xe9,$1,t\n",
		`{"expire_time": 1900000000, "account": ["a"], "scopes": {"a": 1}, "sha256": "$1", "revoked": true}`,
	} {
		lines := slices.Collect(ReadTokenLines(strings.NewReader(expandDigests(content))))
		require.Len(t, lines, 1)
		require.NoError(t, lines[0].Err, content)
		require.Equal(t, []any{expandDigests("$1"), true}, []any{lines[0].Token.SHA256, lines[0].IsRevoked})
	}
}
