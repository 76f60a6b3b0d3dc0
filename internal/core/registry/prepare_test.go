package registry_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestPrepareOperationNamesTheCauseAndNeverASecret(t *testing.T) {
	secret, id := token.Generate(token.SlotOf("a"), token.ExpiryAt(startTime))
	issue := func(request *tessalyv1.IssueTokenRequest) *tessalyv1.Operation {
		request.Account = "a"
		return wrapRequest(request)
	}
	for _, test := range []struct {
		operation *tessalyv1.Operation
		expected  string
	}{
		{&tessalyv1.Operation{}, "no kind is set"},
		{&tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{}}, "no kind is set"},
		{createAccount(""), "account name: length=0"},
		{createAccount(strings.Repeat("a", 256)), "length=256, expected 1 to 255"},
		{createAccount("a\x00b"), `name="a\x00b": character "\x00" at index 1`},
		{createAccount("a\nb"), `name="a\nb"`},
		{createAccount("é"), `character "\xc3" at index 0`},
		{createAccount("a//b"), `segment=""`},
		{createAccount("a/"), `segment=""`},
		{deleteAccount("a/../b"), `segment=".."`},
		{revokeAccount(secret), "contains a token secret"},
		{revokeAccountTokens("Bearer " + secret[:len(secret)-1]), "contains a token secret"},
		{createAccount("a", secret), "contains a token secret"},
		{createAccount("a", "read write"), `scope="read write"`},
		{createAccount("a", "tessaly:root"), "expected one of tessaly:check"},
		{createAccount("a", "tessaly:reader"), "expected one of tessaly:check"},
		{createAccount("a", "tessaly:read:"), "expected one of tessaly:check"},
		{setScopes("a", "tessaly:read:a*"), `prefix="a*"`},
		{createAccount("a", slices.Repeat([]string{"s"}, 65)...), "scopes: count=65"},
		{wrapRequest(&tessalyv1.UpdateAccountRequest{Name: "a"}), "none of scopes, document and disabled"},
		{setAccountDocument("a", strings.Repeat("d", registry.MaxDocumentSize+1)), "document: size=1048577"},
		{setTokenDocument(id.String(), strings.Repeat("d", registry.MaxDocumentSize+1)), "document: size=1048577"},
		{issue(&tessalyv1.IssueTokenRequest{Audiences: []string{""}}), "audience: length=0"},
		{issue(&tessalyv1.IssueTokenRequest{Audiences: slices.Repeat([]string{"s"}, 17)}), "audiences: count=17"},
		{issue(&tessalyv1.IssueTokenRequest{Ttl: durationpb.New(0)}), "ttl=0s"},
		{issue(&tessalyv1.IssueTokenRequest{Ttl: &durationpb.Duration{Seconds: 5, Nanos: -1}}), "expected a valid duration"},
		{issue(&tessalyv1.IssueTokenRequest{Ttl: &durationpb.Duration{Seconds: 1e11}}), "last representable expiry"},
		{issue(&tessalyv1.IssueTokenRequest{Ttl: durationpb.New(time.Hour), TokenId: id.String()}), "ttl is set together with token_id"},
		{issue(&tessalyv1.IssueTokenRequest{RevocationsPerMinute: 5}), "names no reserved scope"},
		{issue(&tessalyv1.IssueTokenRequest{RequestId: strings.Repeat("r", 129)}), "request_id: length=129"},
		{issueToken("b", id.String()), "expected the account's slot"},
		{issueToken("a", secret), "is a token secret"},
		{rotateToken(id.String(), "tid1_short"), "new_token_id: malformed token ID"},
		{revokeToken(secret), "is a token secret"},
		{deleteToken(""), "token_id: malformed token ID"},
		{revokePrefix(""), "prefix: length=0"},
	} {
		_, err := registry.PrepareOperation(test.operation, startTime)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, invalidArgument, apierror.ReasonOf(err), test.expected)
		require.NotContains(t, err.Error(), secret[20:40])
	}
}

func TestPrepareOperationNormalizesAndGeneratesASecret(t *testing.T) {
	request := &tessalyv1.IssueTokenRequest{Account: "team/tsr_job@prod", Scopes: []string{"b", "a", "b"}, Audiences: []string{"y", "x"}}
	prepared, err := registry.PrepareOperation(wrapRequest(request), startTime)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, request.GetScopes())
	require.Equal(t, []string{"x", "y"}, request.GetAudiences())

	id, err := token.Parse(prepared.Secret)
	require.NoError(t, err)
	require.Equal(t, registry.Prepared{Slot: token.SlotOf(request.GetAccount()), Secret: prepared.Secret, TokenID: id.String()}, prepared)
	require.Equal(t, id.String(), request.GetTokenId())
	require.Equal(t, prepared.Slot, id.Slot())
	require.Equal(t, startTime.Add(registry.DefaultTokenLifetime), id.Expiry().Time())
	require.NotContains(t, request.String(), prepared.Secret)
}

func TestValidateBatch(t *testing.T) {
	large := setAccountDocument("a", strings.Repeat("d", registry.MaxDocumentSize))
	for expected, operations := range map[string][]*tessalyv1.Operation{
		"count=0":                   nil,
		"count=10001":               slices.Repeat([]*tessalyv1.Operation{createAccount("a")}, registry.MaxBatchOperations+1),
		"expected at most 8388608":  slices.Repeat([]*tessalyv1.Operation{large}, 8),
		"operations[1]: request_id": {createAccount("a"), wrapRequest(&tessalyv1.DeleteAccountRequest{RequestId: "r"})},
		"revoke_prefix":             {revokePrefix("a")},
	} {
		require.ErrorContains(t, registry.ValidateBatch(&tessalyv1.BatchWriteRequest{Operations: operations}), expected)
	}
	require.NoError(t, registry.ValidateBatch(&tessalyv1.BatchWriteRequest{RequestId: "r", Operations: []*tessalyv1.Operation{large}}))
}

func TestResolveKeyRange(t *testing.T) {
	for _, test := range []struct {
		keyRange *tessalyv1.KeyRange
		expected registry.NameRange
	}{
		{nil, registry.NameRange{}},
		{&tessalyv1.KeyRange{Prefix: "a/"}, registry.NameRange{Start: "a/", End: "a0"}},
		{&tessalyv1.KeyRange{Start: "b"}, registry.NameRange{Start: "b"}},
		{&tessalyv1.KeyRange{Start: "b", End: "b~"}, registry.NameRange{Start: "b", End: "b~"}},
	} {
		names, err := registry.ResolveKeyRange(test.keyRange)
		require.NoError(t, err)
		require.Equal(t, test.expected, names)
	}
	for expected, keyRange := range map[string]*tessalyv1.KeyRange{
		"expected one form": {Prefix: "a", End: "b"},
		"is not below":      {Start: "b", End: "b"},
		"except zero":       {End: "a\x00"},
		`prefix="a*"`:       {Prefix: "a*"},
	} {
		_, err := registry.ResolveKeyRange(keyRange)
		require.ErrorContains(t, err, expected)
	}
}

func TestResolvePageSize(t *testing.T) {
	for pageSize, expected := range map[int32]uint32{0: 100, 7: 7, 5000: 1000} {
		resolved, err := registry.ResolvePageSize(pageSize)
		require.NoError(t, err)
		require.Equal(t, expected, resolved)
	}
	_, err := registry.ResolvePageSize(-1)
	require.ErrorContains(t, err, "page_size=-1")
}

func generateRandomDocument(size int) []byte {
	document := make([]byte, size)
	_, _ = rand.Read(document)
	return document
}

func generatePolicyDocument(size int) []byte {
	var document []byte
	for len(document) < size {
		document = fmt.Appendf(document, `{"effect":"allow","action":"storage.objects.get","resource":"buckets/%s"},`, rand.Text())
	}
	return document[:size]
}

func TestDocumentsRoundTripAndGrowByAtMostOneByte(t *testing.T) {
	for _, size := range []int{1, 63, 64, 12_000, 32<<10 - 1, 32 << 10, registry.MaxDocumentSize} {
		for _, document := range [][]byte{generateRandomDocument(size), generatePolicyDocument(size)} {
			stored := registry.CompressDocument(document)
			require.LessOrEqual(t, len(stored), size+1)
			decompressed, err := registry.DecompressDocument(stored)
			require.NoError(t, err)
			require.Equal(t, document, decompressed)
		}
	}
	require.Less(t, len(registry.CompressDocument(generatePolicyDocument(12_000))), 6000)
	require.Equal(t, []byte("\x00text"), registry.CompressDocument([]byte("text")))
}

func TestDocumentsWithRepetitionsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := mathrand.New(mathrand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		size, symbolCount := random.IntN(40_000), 1+random.IntN(256)
		maxLiteralCount, maxCopyCount := 1+random.IntN(1<<random.IntN(12)), 1+random.IntN(1<<random.IntN(12))
		var document []byte
		for len(document) < size {
			for range 1 + random.IntN(maxLiteralCount) {
				document = append(document, byte(random.IntN(symbolCount)))
			}
			distance := 1 + random.IntN(len(document))
			for range random.IntN(maxCopyCount) {
				document = append(document, document[len(document)-distance])
			}
		}
		decompressed, err := registry.DecompressDocument(registry.CompressDocument(document))
		require.NoError(t, err)
		require.True(t, bytes.Equal(document, decompressed))
	})
}

func TestDecompressDocumentIsBounded(t *testing.T) {
	// A streamed frame does not declare its size.
	streamed := bytes.NewBuffer([]byte{1})
	encoder, err := zstd.NewWriter(streamed, zstd.WithWindowSize(64<<10))
	require.NoError(t, err)
	_, err = encoder.Write(make([]byte, 8*registry.MaxDocumentSize))
	require.NoError(t, err)
	require.NoError(t, encoder.Close())

	deflated := registry.CompressDocument(make([]byte, 0x1010))
	for _, stored := range [][]byte{
		streamed.Bytes(), registry.CompressDocument(make([]byte, registry.MaxDocumentSize+1)), {1, 2, 3}, {2, 0}, {3, 0},
		deflated[:len(deflated)/2], append([]byte{2, 0x10, 0x0f}, deflated[3:]...), append([]byte{2, 0x10, 0x11}, deflated[3:]...),
	} {
		_, err := registry.DecompressDocument(stored)
		require.ErrorContains(t, err, "decompress document")
	}
}

func FuzzPrepareAndEvaluate(f *testing.F) {
	_, id := token.Build(token.SlotOf("a"), token.ExpiryAt(startTime.Add(time.Hour)), [token.SecretSize]byte{})
	for _, operation := range []*tessalyv1.Operation{createAccount("b", "s"), setAccountDocument("a", "d"), issueToken("a", ""), rotateToken(id.String(), ""), revokePrefix("a")} {
		encoded, err := operation.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var trial, operation tessalyv1.Operation
		if trial.UnmarshalVT(encoded) != nil || operation.UnmarshalVT(encoded) != nil {
			return
		}
		if _, err := registry.PrepareOperation(&trial, startTime); err != nil {
			require.Equal(t, invalidArgument, apierror.ReasonOf(err))
			return
		}
		shard := newFixture(t)
		shard.write(createAccount("a", "s"), issueToken("a", id.String()))
		shard.submit(admin, "request", &operation)
	})
}

func BenchmarkCompressDocument(b *testing.B) {
	for name, generate := range map[string]func(int) []byte{"policy": generatePolicyDocument, "random": generateRandomDocument} {
		b.Run(name, func(b *testing.B) {
			documents := make([][]byte, 256)
			for index := range documents {
				documents[index] = generate(12_000)
			}
			b.SetBytes(12_000)
			for index := 0; b.Loop(); index++ {
				registry.CompressDocument(documents[index%len(documents)])
			}
		})
	}
}
