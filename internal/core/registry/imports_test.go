package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/nodepb"
)

func buildImportedID(secret, account string, expiry token.Expiry) token.ID {
	digest, _ := token.ComputeImportedDigest(secret)
	return digest.BuildID(token.SlotOf(account), expiry)
}

func (f *fixture) submitImportStep(id token.ID, step *tessalyv1.ImportStep) tessalyv1.ErrorReason {
	step.TokenId = id[:]
	operations := []*tessalyv1.Operation{{Kind: &tessalyv1.Operation_ImportStep{ImportStep: step}}}
	outcome, err := registry.Evaluate(f, f.GetEnvironment(), &nodepb.WriteRequest{Principal: operator, Operations: operations})
	require.NoError(f.t, err)
	f.Commit(outcome.Mutations)
	return outcome.Results[0].GetError().GetReason()
}

func TestSearchFindsASecretWhoseTokenIsSweptOrWasNeverWritten(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	expiry := token.ExpiryAt(f.Now) + 60
	swept, unwritten := buildImportedID("swept", "a", expiry), buildImportedID("unwritten", "a", expiry)
	require.Equal(t, committed, f.submitImportStep(swept, &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}}))
	f.write(revokeToken(swept.String()), revokeToken(unwritten.String()))
	f.sweepFor(2 * registry.DefaultLimits().WatermarkLag)
	require.Nil(t, f.getToken(swept.String()))

	for secret, id := range map[string]token.ID{"swept": swept, "unwritten": unwritten} {
		require.Equal(t, failedPrecondition, f.submitImportStep(buildImportedID(secret, "a", token.NoExpiry), &tessalyv1.ImportStep{Search: true}), secret)
		require.Equal(t, committed, f.submitImportStep(id, &tessalyv1.ImportStep{Search: true}), secret)
	}
}

// The first import is delayed between its alias and its token, while a recovery loses the alias and a second import searches.
func TestSearchRefusesTheDelayedTokenOfAnEarlierEpoch(t *testing.T) {
	const aliasShard, epoch = 3, 1000
	f := newFixture(t)
	f.write(createAccount("a"))
	writeToken := func(secret string, shard uint32, aliasEpoch uint64) tessalyv1.ErrorReason {
		step := &tessalyv1.ImportStep{Token: &tessalyv1.ImportedToken{Account: "a"}, AliasShard: shard, AliasEpoch: aliasEpoch}
		return f.submitImportStep(buildImportedID(secret, "a", token.NoExpiry), step)
	}
	search := &tessalyv1.ImportStep{Search: true, AliasShard: aliasShard, AliasEpoch: epoch}
	require.Equal(t, committed, f.submitImportStep(buildImportedID("secret", "b", token.NoExpiry), search))

	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_UNAVAILABLE, writeToken("secret", aliasShard, 0))
	require.Equal(t, committed, writeToken("same shard", aliasShard, epoch))
	require.Equal(t, committed, writeToken("lower shard", aliasShard-1, 0))
	require.Equal(t, committed, writeToken("higher shard", aliasShard+1, 0))
}
