package loadgen

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/dataset"
)

// If a secret were assembled from one part per field of its key, the parts of known tokens would yield others.
func TestTokenSecretsShareNoPart(t *testing.T) {
	const partSize = 6
	secretKey, parts := GenerateSecretKey(), map[string]tokenKey{}
	for index := range 5 * 4 * 4 {
		key := tokenKey{class: tokenClass(index / 16), position: index / 4 % 4, serial: uint64(index % 4)}
		secret := deriveSecret(&secretKey, key)
		for part := range slices.Chunk(secret[:], partSize) {
			require.NotContains(t, parts, string(part))
			parts[string(part)] = key
			require.False(t, bytes.Contains(secretKey[:], part))
		}
	}
}

func TestSplitBatchKeepsEachPartWithinTheLimit(t *testing.T) {
	operations := slices.Repeat([]client.Operation{client.UpdateToken{Document: make([]byte, dataset.MaxDocumentSize)}}, 16)
	countsByFirstIndex := map[int]int{}
	for first, part := range splitBatch(operations) {
		countsByFirstIndex[first] = len(part)
	}
	require.Equal(t, map[int]int{0: 7, 7: 7, 14: 2}, countsByFirstIndex)
}

func TestIncidentSizeFollowsFromItsDocuments(t *testing.T) {
	const totalBytes = 30 << 20
	for _, kind := range datasetKinds {
		options := IncidentOptions{Kind: kind, DocumentBytes: dataset.MeanDocumentSize}
		options.AccountCount = options.CountAccountsForBytes(totalBytes)
		size, lastSize := 0, 0
		for index := range options.AccountCount {
			lastSize = len(options.buildDocument(index, accountDocument, options.DocumentBytes)) + len(options.buildDocument(index, tokenDocument, options.DocumentBytes))
			size += lastSize
		}
		require.GreaterOrEqual(t, size, totalBytes)
		require.Less(t, size-lastSize, totalBytes)
	}
}
