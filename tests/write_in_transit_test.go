package tests

import (
	"crypto/tls"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

// The request for which the ID was generated is delayed until the other one has returned.
func TestGeneratedRequestIDIsNotReusedWhileItsRequestIsInTransit(t *testing.T) {
	c := startCluster(t, devcluster.Options{ShardCount: 2})
	names, service := c.createAccountOnEveryShard(), tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	delayed := &tessalyv1.DeleteAccountRequest{Name: names[0], RequestId: c.generateUnsentRequestID(c.operator, client.DeleteAccount{Name: names[0]})}
	_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
		return service.DeleteAccount(c.ctx, &tessalyv1.DeleteAccountRequest{Name: names[1], RequestId: delayed.GetRequestId()})
	})
	require.Equal(t, client.ReasonRequestIDReused, client.ReasonOf(err))
	_, err = callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) { return service.DeleteAccount(c.ctx, delayed) })
	require.NoError(t, err)
}

func TestNoWriteCommitsAfterItsAdminTokenHasExpired(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2}))
	names, scopes := c.createAccountOnEveryShard(), []string{"tessaly:write:app/"}
	c.pinLeader(names[0], "a1")
	c.pinLeader(names[1], "c1")
	c.commitWrite(client.UpdateAccount{Name: names[0], Scopes: &scopes})
	require.NoError(t, c.SetNetworkDelay("c1", 100*time.Millisecond))
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	admin := c.commitWrite(client.IssueToken{Account: names[0], Scopes: scopes, TTL: 2 * time.Second})
	id, err := token.ParseID(admin.TokenID)
	require.NoError(t, err)
	ctx, expireTime := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token), id.Expiry().Time()
	var writes sync.WaitGroup
	results := make([]*tessalyv1.WriteResult, 20)
	for index := range results {
		writes.Go(func() {
			time.Sleep(time.Until(expireTime) - time.Duration(index)*10*time.Millisecond)
			results[index], _ = service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1]})
		})
	}
	writes.Wait()
	for _, result := range results {
		assert.Negative(t, result.GetCommitTime().AsTime().Sub(expireTime))
	}
}

func TestNoWriteCommitsAfterItsOperatorCertificateIsDenied(t *testing.T) {
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1, GatewaysPerZone: 1}))
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.pinLeader(ledgerAccount, "c1")
	output := filepath.Join(t.TempDir(), "stolen")
	c.newRunner().runText(exitSuccess, "cluster", "issue-certificate", "operator", "stolen", "--dir", filepath.Dir(c.Manifest().CAFile), "--output", output)
	files := pki.Files{CertificateFile: output + ".crt", KeyFile: output + ".key", LiveCAFile: c.Manifest().CAFile}
	pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	stolen, trusted := tessalyv1.NewRegistryServiceClient(c.openProtocolCaller("gateway-a1", files).connection), tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1"))
	// The gateway's writes share one stream to the leader, so this one follows all earlier ones.
	issueToken := func(service tessalyv1.RegistryServiceClient) {
		_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
			return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount})
		})
		require.NoError(t, err)
	}
	issueToken(stolen)
	leader := tessalyv1.NewClusterServiceClient(c.openProtocolCaller("c1", files).connection)
	isAccepted := func() bool {
		_, err := leader.GetNodeStatus(c.ctx, new(tessalyv1.GetNodeStatusRequest))
		return err == nil
	}
	require.Eventually(t, isAccepted, time.Minute, 10*time.Millisecond)

	require.NoError(t, c.SetNetworkDelay("gateway-a1", 2*time.Second))
	var write sync.WaitGroup
	write.Go(func() {
		_, _ = stolen.UpdateAccount(c.ctx, &tessalyv1.UpdateAccountRequest{Name: ledgerAccount, Document: []byte("stolen")})
	})
	c.installNodeFile("c1", "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
	require.Eventually(t, func() bool { return !isAccepted() }, time.Minute, 10*time.Millisecond)
	denialTime := time.Now()
	c.installNodeFile("gateway-a1", "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(pair.Leaf)))
	write.Wait()
	require.NoError(t, c.Heal())
	issueToken(trusted)
	account, err := c.operator.GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	require.Negative(t, account.UpdateTime.Sub(denialTime))
}
