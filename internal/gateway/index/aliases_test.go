package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestAliasesAreFoundAndCharged(t *testing.T) {
	const count = 100_000
	x := New(token.MaxShardCount)
	defer x.Free()
	buildID := func(index int) token.ID {
		digest, _ := token.ComputeImportedDigest(fmt.Sprint(index))
		return digest.BuildID(token.Slot(index), token.NoExpiry-token.Expiry(index))
	}
	emptyBytes, estimatedBytes := x.GetChargedBytes(), 0
	apply := func(kind logentry.Kind, digest token.Digest, value []byte) {
		var change Change
		mutation := &logentry.Mutation{Key: logentry.IDKey(kind, digest.ID()), Value: value}
		require.NoError(t, change.DecodeMutation(mutation))
		require.Contains(t, x.ListAliasDependencies(digest), x.KeyOf(&change))
		require.True(t, change.AffectsAliases())
		x.Apply(&change)
		estimatedBytes += int(registry.EstimateIndexBytes(mutation))
	}
	for index := range count {
		apply(logentry.KindAlias, buildID(index).Digest(), logentry.EncodeAlias(buildID(index)))
	}
	require.InDelta(t, 32*count, x.GetChargedBytes()-emptyBytes, 8*count)
	require.Less(t, x.GetChargedBytes()-emptyBytes, estimatedBytes)

	apply(logentry.KindTokenRevocation, buildID(count).Digest(), nil)
	for index := range count {
		require.Equal(t, Alias{ID: buildID(index), Exists: true}, x.LookupAlias(buildID(index).Digest()))
	}
	require.Equal(t, Alias{ID: buildID(count).Digest().ID(), HasTombstone: true}, x.LookupAlias(buildID(count).Digest()))
	require.Equal(t, Alias{}, x.LookupAlias(buildID(count+1).Digest()))
}
