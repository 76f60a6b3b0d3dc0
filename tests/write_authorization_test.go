package tests

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// The gateway reads the lifetime of each rotated token, 16 at a time and across slow links, before it sends the batch.
func TestRevokedAdminTokenCannotFinishASlowBatch(t *testing.T) {
	const rotationCount, linkDelay = 2400, 20 * time.Millisecond
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	scopes := []string{"tessaly:revoke:payments/", "tessaly:write:payments/"}
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.commitWrite(client.CreateAccount{Name: "admin", Scopes: scopes})
	admin := c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes, RevocationsPerMinute: 10 * rotationCount})
	batch := new(tessalyv1.BatchWriteRequest)
	for range rotationCount {
		_, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
		batch.Operations = append(batch.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_RotateToken{RotateToken: &tessalyv1.RotateTokenRequest{TokenId: id}}})
	}
	secret, id := client.GenerateToken(ledgerAccount, time.Now().Add(time.Hour))
	batch.Operations = append(batch.Operations, &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{
		IssueToken: &tessalyv1.IssueTokenRequest{Account: ledgerAccount, TokenId: id},
	}})
	require.NoError(t, c.SetNetworkDelay("a1", linkDelay))
	service, finished := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")), make(chan error)
	var issuance *tessalyv1.WriteResult
	go func() {
		response, err := service.BatchWrite(metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), batch)
		if err == nil {
			issuance = response.GetResults()[rotationCount]
			err = apierror.FromProto(issuance.GetError())
		}
		finished <- err
	}()

	time.Sleep(500 * time.Millisecond)
	c.commitWrite(client.RevokeToken{TokenID: admin.TokenID})
	revocationTime := time.Now()
	switch err := <-finished; client.OutcomeOf(err) {
	case client.OutcomeCommitted:
		require.Negative(t, issuance.GetCommitTime().AsTime().Sub(revocationTime))
	case client.OutcomeRejected:
		c.requireInvalid(secret, client.InvalidUnknown)
	default:
		t.Logf("the gateway could not finish the batch: %v", err)
	}
}

// The admin token is checked within two fast zones, and its writes then take 100 ms to their leader in the third.
func TestNoWriteCommitsAfterTheWithdrawalOfItsAdminTokenReturns(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names, scopes, revoker := c.createAccountOnEveryShard(), []string{"tessaly:write:app/"}, c.openGatewayClient("a1")
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.SetNetworkDelay("c1", 100*time.Millisecond))
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	for kind, buildWithdrawal := range map[string]func(account, tokenID string) client.Operation{
		"token":    func(_, tokenID string) client.Operation { return client.RevokeToken{TokenID: tokenID} },
		"prefix":   func(account, _ string) client.Operation { return client.RevokePrefix{Prefix: account[:8]} },
		"deletion": func(account, _ string) client.Operation { return client.DeleteAccount{Name: account} },
		"scopes": func(account, _ string) client.Operation {
			return client.UpdateAccount{Name: account, Scopes: &[]string{}}
		},
	} {
		account := "admin/" + kind
		for c.GetShard(account) != 0 {
			account += "0"
		}
		c.commitWrite(client.CreateAccount{Name: account, Scopes: scopes})
		admin := c.commitWrite(client.IssueToken{Account: account, Scopes: scopes})
		ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)
		_, err := service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1]})
		require.NoError(t, err)
		var writes sync.WaitGroup
		results := make([]*tessalyv1.WriteResult, 40)
		for index := range results {
			writes.Go(func() {
				time.Sleep(time.Duration(index) * 5 * time.Millisecond)
				results[index], _ = service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1]})
			})
		}
		time.Sleep(50 * time.Millisecond)
		_, err = revoker.Write(c.ctx, buildWithdrawal(account, admin.TokenID))
		returnTime := time.Now()
		writes.Wait()
		require.NoError(t, err)
		for _, result := range results {
			require.Negative(t, result.GetCommitTime().AsTime().Sub(returnTime), "withdrawal=%s", kind)
		}
	}
}

func TestAdminTokenCanBeRevokedWhileAnotherShardIsUnreachable(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names, scopes := c.createAccountOnEveryShard(), []string{"tessaly:write"}
	c.commitWrite(client.UpdateAccount{Name: names[0], Scopes: &scopes})
	admin := c.commitWrite(client.IssueToken{Account: names[0], Scopes: scopes})
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	require.NoError(t, c.CutBothWays("gateway-a1", "c1"))
	result, err := c.openGatewayClient("gateway-a1").Write(c.ctx, client.RevokeToken{TokenID: admin.TokenID})
	require.NoError(t, err)
	require.Greater(t, time.Since(result.CommitTime), registry.AuthorizationLifetime)
}

func TestWithdrawalsOfOtherTokensDoNotStarveAnAdminToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 1})
	scopes := []string{"tessaly:write"}
	admin := c.openAdminClient("a1", c.createAccountWithToken("admin", scopes...).Token)
	other := c.commitWrite(client.IssueToken{Account: "admin", Scopes: scopes})
	var isFinished atomic.Bool
	var withdrawals errgroup.Group
	for range 8 {
		withdrawals.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				_, err = c.operator.WriteBatch(c.ctx, []client.Operation{client.RevokeToken{TokenID: other.TokenID}, client.UpdateAccount{Name: "admin", Scopes: &scopes}})
			}
			return err
		})
		time.Sleep(25 * time.Millisecond)
	}
	var err error
	for index := 0; index < 10 && err == nil; index++ {
		_, err = admin.Write(c.ctx, client.CreateAccount{Name: fmt.Sprint("app/", index)})
	}
	isFinished.Store(true)
	require.NoError(t, errors.Join(err, withdrawals.Wait()))
}

// The reply of the first leader is lost, and the gateway repeats the write with a principal that can write nothing.
func TestCommittedWriteIsNotRejectedAfterItsScopeIsRemoved(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
	names, scopes := c.createAccountOnEveryShard(), []string{"tessaly:write"}
	c.commitWrite(client.UpdateAccount{Name: names[0], Scopes: &scopes})
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+c.commitWrite(client.IssueToken{Account: names[0], Scopes: scopes}).Token)
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	service, operator, errs := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")), c.openGatewayClient("gateway-b1"), make(chan error, 1)
	nameIndex := 0
	// An attempt that ends without a commit is repeated with another name.
	c.waitUntil(func() error {
		name := names[0]
		for ; c.GetShard(name) != c.GetShard(names[1]); nameIndex++ {
			name = fmt.Sprint("created/", nameIndex)
		}
		require.NoError(t, c.Heal())
		if _, err := service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1]}); err != nil {
			return err
		}
		require.NoError(t, c.CutOneWay("c1", "gateway-a1"))
		go func() {
			_, err := service.CreateAccount(ctx, &tessalyv1.CreateAccountRequest{Name: name})
			errs <- err
		}()
		for isEnded := false; !isEnded; {
			isEnded = len(errs) > 0
			if _, err := operator.GetAccount(c.ctx, name); err == nil {
				return nil
			}
		}
		return fmt.Errorf("the creation has not committed: %w", <-errs)
	})
	_, err := operator.Write(c.ctx, client.UpdateAccount{Name: names[0], Scopes: &[]string{}})
	require.NoError(t, err)
	c.pinLeader(names[1], "b1")
	err = <-errs
	require.NotEqual(t, client.OutcomeRejected, client.OutcomeOf(err), "error=%v", err)
}
