package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

// A write is in transit to c1 while its admin token is revoked under the first leader. It arrives under the second one.
func TestNoWriteOfARevokedAdminTokenCommitsAtAReturningLeader(t *testing.T) {
	for name, leaders := range map[string][2]string{"returns": {"b1", "c1"}, "stays": {"c1", "c1"}, "leaves": {"b1", "a1"}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 2, GatewaysPerZone: 1}))
			names, scopes := c.createAccountOnEveryShard(), []string{"tessaly:write:app/"}
			c.commitWrite(client.UpdateAccount{Name: names[0], Scopes: &scopes})
			c.pinLeader(names[0], "a1")
			service, revoker := tessalyv1.NewRegistryServiceClient(c.dialGateway("gateway-a1")), c.openGatewayClient("b1")
			for range 3 {
				c.pinLeader(names[1], "c1")
				admin := c.commitWrite(client.IssueToken{Account: names[0], Scopes: scopes})
				ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)
				_, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
					return service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1]})
				})
				require.NoError(t, err)
				require.NoError(t, c.CutOneWay("gateway-a1", "c1"))
				require.NoError(t, c.CutOneWay("gateway-a1", "b1"))
				secret, id := client.GenerateToken(names[1], time.Now().Add(time.Hour))
				finished := make(chan struct{})
				go func() {
					defer close(finished)
					_, _ = service.IssueToken(ctx, &tessalyv1.IssueTokenRequest{Account: names[1], TokenId: id})
				}()
				// The write has this long to leave the gateway. If it is later, it merely fails sooner.
				time.Sleep(100 * time.Millisecond)
				c.pinLeader(names[1], leaders[0])
				require.NoError(t, c.writeUntilAnswered(revoker, client.IssueToken{Account: names[1]}))
				require.NoError(t, c.writeUntilAnswered(revoker, client.RevokeToken{TokenID: admin.TokenID}))
				returnTime := time.Now()
				c.pinLeader(names[1], leaders[1])
				require.NoError(t, c.writeUntilAnswered(revoker, client.IssueToken{Account: names[1]}))
				require.NoError(t, c.Heal())
				<-finished
				// The gateway's writes share one stream to each store, so this one follows the delayed write.
				c.pinLeader(names[1], "c1")
				_, err = callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
					return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: names[1]})
				})
				require.NoError(t, err)
				if c.checkUntilAnswered(c.operator, secret).Valid {
					issued, err := c.operator.GetToken(c.ctx, id)
					require.NoError(t, err)
					require.Negative(t, issued.CreateTime.Sub(returnTime), "a valid token was issued after the revocation returned")
				}
			}
		})
	}
}
