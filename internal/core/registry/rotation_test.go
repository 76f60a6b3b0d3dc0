package registry_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/core/token"
)

func TestLifetimeForATokenThatIsNotFoundIsAllowed(t *testing.T) {
	id := buildImportedID("secret", "a", token.NoExpiry)
	require.Equal(t, registry.DefaultLimits().MaxTokenLifetime, registry.ComputeReplacementLifetime(id, nil, startTime, 0))
	require.Equal(t, time.Hour, registry.ComputeReplacementLifetime(id, nil, startTime, time.Hour))
}

func TestReplacementLifetimeIsTheLastRequestedOne(t *testing.T) {
	f := newFixture(t)
	f.write(createAccount("a"))
	// commitSlowly returns the new token's ID, and the default lifetime of its replacement.
	commitSlowly := func(operation *tessalyv1.Operation) (string, time.Duration) {
		parts := f.prepareAttempt(operator, 1, operation)
		parts[0].RequestId = ""
		f.advanceTime(10 * time.Second)
		id, err := token.ParseID(f.submitParts(parts).Results[0].GetTokenId())
		require.NoError(t, err)
		query := queryToken(id.String())
		query.OmitsDocument = true
		return id.String(), registry.ComputeReplacementLifetime(id, f.read(operator, query).GetTokens()[0], f.Now, 0)
	}
	id, lifetime := commitSlowly(wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", Ttl: durationpb.New(time.Hour)}))
	require.Equal(t, time.Hour, lifetime)
	id, lifetime = commitSlowly(wrapRequest(&tessalyv1.RotateTokenRequest{TokenId: id, Ttl: durationpb.New(10 * time.Minute)}))
	require.Equal(t, 10*time.Minute, lifetime)
	_, lifetime = commitSlowly(rotateToken(id, f.generateID("a", time.Minute)))
	require.Less(t, lifetime, time.Minute)
}

func TestRestoreKeepsTheRequestedLifetime(t *testing.T) {
	f := newFixture(t)
	tokenID := f.write(createAccount("a"), wrapRequest(&tessalyv1.IssueTokenRequest{Account: "a", Ttl: durationpb.New(time.Hour)})).GetTokenId()
	target := maps.Clone(f.Rows)
	f.write(deleteToken(tokenID))
	f.openJob(operator, "job", &tessalyv1.KeyRange{Prefix: "a"})
	f.completeJob("job", target)
	query := queryToken(tokenID)
	query.OmitsDocument = true
	require.Equal(t, time.Hour, f.read(operator, query).GetTokens()[0].GetRotationTtl().AsDuration())
}
