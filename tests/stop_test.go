package tests

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestGatewayThatHasNeverBeenReadyEndsItsConnections(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret := c.createAccountWithToken(ledgerAccount).Token
	require.NoError(t, c.Isolate("a1"))
	require.NoError(t, c.KillNodes("a1"))
	c.startNodes("a1")
	c.waitForProblem("a1", "cannot prove that it is fresh")
	var target atomic.Value
	target.Store([]string{c.getNode("a1").HTTPAddress})
	caller := c.openProtocolCaller("a1", c.getOperatorFiles())
	caller.baseURL = "https://" + startForwarder(t, &target)
	require.Equal(t, http.StatusServiceUnavailable, caller.send(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+secret).statusCode)
	target.Store([]string{c.getNode("b1").HTTPAddress})
	require.Equal(t, http.StatusOK, caller.sendUntilAnswered(http.MethodGet, "/v1/auth", "", "Authorization", "Bearer "+secret).statusCode)
}

func TestStoppingGatewayFinishesAnUpload(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	caller, isStarted := c.openProtocolCaller("a1", c.getOperatorFiles()), make(chan struct{})
	caller.httpClient.Transport.(*http.Transport).ExpectContinueTimeout = testTimeout
	body, bodyWriter := io.Pipe()
	ctx := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{Got100Continue: func() { close(isStarted) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, caller.baseURL+"/v1/accounts", body)
	require.NoError(t, err)
	request.Header.Set("Expect", "100-continue")
	var stop errgroup.Group
	stop.Go(func() error {
		<-isStarted
		time.AfterFunc(5*time.Second, func() {
			_, err := io.WriteString(bodyWriter, `{"name": "slow/upload"}`)
			_ = bodyWriter.CloseWithError(err) // It never fails.
		})
		return c.StopNodes("a1")
	})
	response, err := caller.httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, stop.Wait())
}

func TestStoppingGatewayFinishesItsGRPCWrites(t *testing.T) {
	const gateway = "gateway-a1"
	request := &tessalyv1.CreateAccountRequest{Name: ledgerAccount}
	for name, sendWrite := range map[string]func(*testCluster, *grpc.ClientConn) (*tessalyv1.WriteResult, error){
		"unary": func(c *testCluster, connection *grpc.ClientConn) (*tessalyv1.WriteResult, error) {
			return tessalyv1.NewRegistryServiceClient(connection).CreateAccount(c.ctx, request)
		},
		"stream": func(c *testCluster, connection *grpc.ClientConn) (*tessalyv1.WriteResult, error) {
			stream, err := tessalyv1.NewRegistryServiceClient(connection).WriteStream(c.ctx)
			if err != nil {
				return nil, err
			}
			operation := &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}}
			_ = stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{{CallId: 1, Operation: operation}}}) // Recv reports a failure.
			response, err := stream.Recv()
			if err != nil {
				return nil, err
			}
			return response.GetReplies()[0].GetResult(), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{GatewaysPerZone: 1, ShardCount: 1})
			c.createAccountWithToken("first/account")
			for _, store := range c.ListNodes(devcluster.RoleStore) {
				require.NoError(t, c.SetSyncDelay(c.ctx, store.Name, time.Second))
			}
			var write errgroup.Group
			var isFinished atomic.Bool
			connection := c.dialGateway(gateway)
			write.Go(func() error {
				defer isFinished.Store(true)
				result, err := sendWrite(c, connection)
				assert.Nil(t, result.GetError())
				return err
			})
			c.waitUntil(func() error {
				if !isFinished.Load() && c.readMetric(gateway, "tessaly_gateway_reserved_bytes") == 0 {
					return fmt.Errorf("gateway=%s has no write in progress", gateway)
				}
				return nil
			})
			require.NoError(t, c.StopNodes(gateway))
			require.NoError(t, write.Wait())
		})
	}
}
