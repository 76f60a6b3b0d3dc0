package tests

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

// openAdminClient returns a client of one gateway that has no certificate. adminToken may be empty.
func (c *testCluster) openAdminClient(gateway, adminToken string) *client.Client {
	credentials, err := pki.Load(pki.Files{LiveCAFile: c.Manifest().CAFile})
	require.NoError(c.t, err)
	return c.openClient(func(options *client.Options) {
		options.Endpoints = []client.Endpoint{{Address: c.getNode(gateway).GRPCAddress}}
		options.TLS, options.AdminToken = credentials.ClientConfig(pki.RoleNode, ""), adminToken
	})
}

func TestCallerWithoutCredentialsIsRefused(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	issued := c.createAccountWithToken(ledgerAccount, "ledger:read")
	for adminToken, expected := range map[string]client.ErrorReason{"": client.ReasonUnauthenticated, issued.Token: client.ReasonPermissionDenied} {
		caller := c.openAdminClient("a1", adminToken)
		_, checkErr := caller.Check(c.ctx, issued.Token)
		_, readErr := caller.GetAccount(c.ctx, ledgerAccount)
		_, writeErr := caller.Write(c.ctx, client.RevokeToken{TokenID: issued.TokenID})
		for _, err := range []error{checkErr, readErr, writeErr} {
			require.Equal(t, expected, client.ReasonOf(err), "error=%v", err)
		}
	}
	c.requireValid(issued.Token)
}

func TestAdminTokenIsLimitedToItsPrefix(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	adminToken := c.createAccountWithToken("payments/admin",
		"tessaly:check:payments/", "tessaly:read:payments/", "tessaly:revoke:payments/", "tessaly:write:payments/")
	outside := c.createAccountWithToken("search/indexer")
	admin := c.openAdminClient("b1", adminToken.Token)

	_, err := admin.Write(c.ctx, client.CreateAccount{Name: ledgerAccount})
	require.NoError(t, err)
	inside, err := admin.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
	require.NoError(t, err)
	require.True(t, c.checkUntilAnswered(admin, inside.Token).Valid)
	require.Equal(t, client.CheckResult{Reason: tessalyv1.InvalidReason_INVALID_REASON_OUTSIDE_CALLER_PREFIX}, c.checkUntilAnswered(admin, outside.Token))
	require.Equal(t, []string{"payments/admin", ledgerAccount}, c.listAccountNames(admin))

	for _, operation := range []client.Operation{
		client.DeleteAccount{Name: "search/indexer"},
		client.RevokeToken{TokenID: outside.TokenID},
		client.RevokePrefix{Prefix: "payments/"},
		client.CreateAccount{Name: "payments/second-admin", Scopes: []string{"tessaly:write:payments/"}},
		client.IssueToken{Account: "payments/admin"},
		client.RotateToken{TokenID: adminToken.TokenID},
	} {
		err := c.writeUntilAnswered(admin, operation)
		require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err), "operation=%#v, error=%v", operation, err)
	}
	c.requireValid(outside.Token)
	c.requireValid(inside.Token)
}

func TestRevocationRateLimitSpansGateways(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const revocationsPerMinute, attemptCount = 2, 30
	scopes := []string{"tessaly:revoke"}
	c.commitWrite(client.CreateAccount{Name: "admins/revoker", Scopes: scopes})
	adminToken := c.commitWrite(client.IssueToken{Account: "admins/revoker", Scopes: scopes, RevocationsPerMinute: revocationsPerMinute})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})

	start, revokedCount := time.Now(), 0
	for index := range attemptCount {
		target := c.commitWrite(client.IssueToken{Account: ledgerAccount})
		_, err := c.openAdminClient(c.listGateways()[index%3], adminToken.Token).Write(c.ctx, client.RevokeToken{TokenID: target.TokenID})
		if err == nil {
			revokedCount++
			continue
		}
		require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED, client.ReasonOf(err), "error=%v", err)
		c.requireValid(target.Token)
		c.commitWrite(client.RevokeToken{TokenID: target.TokenID}) // An operator has no limit.
	}
	require.Positive(t, revokedCount)
	require.LessOrEqual(t, float64(revokedCount), revocationsPerMinute*(1+time.Since(start).Minutes()))
}

// At this rate each gateway reserves revocations in advance. Every batch fits into one reservation, and
// revoking a token again is charged like the first time.
func TestRevocationRateLimitCoversReservations(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	const revocationsPerMinute, batchSize, rejectionsPerGateway = 6000, 5, 100
	scopes := []string{"tessaly:revoke"}
	c.commitWrite(client.CreateAccount{Name: "admins/revoker", Scopes: scopes})
	adminToken := c.commitWrite(client.IssueToken{Account: "admins/revoker", Scopes: scopes, RevocationsPerMinute: revocationsPerMinute})
	revocation := client.Operation(client.RevokeToken{TokenID: c.createAccountWithToken(ledgerAccount).TokenID})
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))

	start := time.Now()
	var revokedCount atomic.Int64
	// revokeBatch returns whether the whole batch committed, and an error unless the rate limit prevented it.
	revokeBatch := func(admin *client.Client, size int) (isCommitted bool, err error) {
		results, err := admin.WriteBatch(c.ctx, slices.Repeat([]client.Operation{revocation}, size))
		for _, result := range results {
			if err = cmp.Or(err, result.Err); result.Err == nil {
				revokedCount.Add(1)
			}
		}
		if err != nil && client.ReasonOf(err) != tessalyv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED {
			return false, err
		}
		if count, limit := revokedCount.Load(), revocationsPerMinute*(1+time.Since(start).Minutes()); float64(count) > limit {
			return false, fmt.Errorf("revoked_count=%d, expected at most %.0f", count, limit)
		}
		return err == nil, nil
	}
	isCommitted, err := revokeBatch(c.openAdminClient("a1", adminToken.Token), revocationsPerMinute*9/10)
	require.NoError(t, err)
	require.True(t, isCommitted)

	var group errgroup.Group
	for _, name := range c.listGateways() {
		admin := c.openAdminClient(name, adminToken.Token)
		// The callers are concurrent so that they exceed the rate even if each write is slow.
		const callerCount = 4
		for range callerCount {
			group.Go(func() error {
				for rejectionCount := 0; rejectionCount < rejectionsPerGateway/callerCount; {
					if isCommitted, err := revokeBatch(admin, batchSize); err != nil {
						return err
					} else if !isCommitted {
						rejectionCount++
						time.Sleep(pollInterval)
					}
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
	require.Greater(t, revokedCount.Load(), int64(revocationsPerMinute*95/100))
}

func TestRevokedAdminTokenLosesItsOpenStream(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		adminToken := c.createAccountWithToken("admins/checker", "tessaly:check")
		issued := c.createAccountWithToken(ledgerAccount)
		ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken.Token)
		stream, err := tessalyv1.NewCheckServiceClient(c.openAdminClient("c1", "").Connection()).CheckStream(ctx)
		require.NoError(t, err)
		checkOnStream := func() (*tessalyv1.CheckStreamResponse, error) {
			// If the stream has ended, Recv returns the cause.
			_ = stream.Send(&tessalyv1.CheckStreamRequest{Tokens: []string{issued.Token}, SendTimeUnixNanos: time.Now().UnixNano()})
			return stream.Recv()
		}
		response, err := checkOnStream()
		require.NoError(t, err)
		require.Equal(t, ledgerAccount, response.GetResults()[0].GetAccount())

		c.commitWrite(client.RevokeToken{TokenID: adminToken.TokenID})
		response, err = checkOnStream()
		require.Equal(t, codes.Unauthenticated, status.Code(err), "response=%v, error=%v", response, err)
	})
}
