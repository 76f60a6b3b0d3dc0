package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestRejectedRequestWritesNoTombstone(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	_, err := c.operator.Write(c.ctx, client.CreateAccount{Name: ledgerAccount}, client.WithRequestID("used"))
	require.NoError(t, err)
	revocation := client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")}

	_, err = callUntilAnswered(c, func() ([]client.BatchResult, error) {
		return c.operator.WriteBatch(c.ctx, []client.Operation{client.CreateAccount{Name: "malformed name"}, revocation})
	})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
	c.requireInvalid("secret", client.InvalidMalformed)

	_, err = callUntilAnswered(c, func() (client.WriteResult, error) {
		return c.operator.Write(c.ctx, revocation, client.WithRequestID("used"))
	})
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(err))
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	c.requireValid("secret")
}

// The gateway's index lacks a token that the same batch issues, as it lacks every token while it loads.
func TestTombstoneDoesNotAffectTheRotationOfANativeToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	secret, id := token.Generate(token.SlotOf(ledgerAccount), token.ExpiryAt(time.Now().Add(time.Hour)))
	c.commitWrite(client.RevokeToken{TokenID: id.Digest().ID().String()})

	results, err := c.operator.WriteBatch(c.ctx, []client.Operation{
		client.IssueToken{Account: ledgerAccount, TokenID: id.String()}, client.RotateToken{TokenID: id.String(), TTL: time.Hour},
	})
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
	c.requireValid(results[1].Token)
}

func TestRevokerOfAPrefixCannotBlockAnImport(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{}))
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	revoker := c.openWriter("other/", client.IssueToken{})
	digest, _ := token.ComputeImportedDigest("secret")
	for _, revocation := range []client.Operation{
		client.RevokeImportedToken{SHA256: client.ComputeSHA256("secret")},
		client.RevokeToken{TokenID: digest.BuildID(token.SlotOf(ledgerAccount), token.NoExpiry).String()},
	} {
		_, err := callUntilAnswered(c, func() (client.WriteResult, error) { return revoker.Write(c.ctx, revocation) })
		require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err), "operation=%+v", revocation)
	}
	c.requireImport(client.ImportImported, describeImport(ledgerAccount, "secret"))
	c.requireValid("secret")

	// It can still settle an issuance of its own whose outcome is unknown.
	secret, id := client.GenerateToken("other/service", time.Now().Add(time.Hour))
	_, err := revoker.Write(c.ctx, client.RevokeToken{TokenID: id})
	require.NoError(t, err)
	c.requireInvalid(secret, client.InvalidRevoked)
}

func TestRevokerOfAPrefixCannotBlockAnImportWhoseExpiryItKnows(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	imported, expiry := describeImport(ledgerAccount, "secret"), token.ExpiryAt(time.Now().Add(day))
	imported.ExpireTime = expiry.Time()
	digest, _ := token.ComputeImportedDigest("secret")
	_, err := c.openWriter("other/", client.IssueToken{}).Write(c.ctx, client.RevokeToken{TokenID: digest.BuildID(token.SlotOf(ledgerAccount), expiry).String()})
	result := c.importToken(imported)
	require.NoError(t, result.Err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		assert.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
		assert.Equal(t, client.ImportImported, result.Outcome)
	})
}

func TestRevocationByTheDigestOfANativeTokenTakesEffectOrFails(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	secret := c.createAccountWithToken(ledgerAccount).Token
	_, err := c.operator.Write(c.ctx, client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
	isValid := c.checkUntilAnswered(c.operator, secret).Valid
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, err == nil && isValid) })
}
