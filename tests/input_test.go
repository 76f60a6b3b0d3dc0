package tests

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

func (c *testCluster) dialWithoutCertificate(gateway string, options ...grpc.DialOption) *grpc.ClientConn {
	trusted, err := pki.Load(pki.Files{LiveCAFile: c.Manifest().CAFile})
	require.NoError(c.t, err)
	connection, err := grpc.NewClient("passthrough:///"+c.getNode(gateway).GRPCAddress,
		append(options, grpc.WithTransportCredentials(credentials.NewTLS(trusted.ClientConfig(pki.RoleNode, ""))))...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestPublicListenerBoundsItsInput(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	ordinary := c.createAccountWithToken(ledgerAccount, "ledger:read")
	anonymous := c.dialWithoutCertificate("a1")
	ordinaryContext := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+ordinary.Token)

	// callWithoutMessage returns the status of a call whose request never arrives.
	callWithoutMessage := func(t *testing.T, ctx context.Context, method string) codes.Code {
		ctx, cancel := context.WithTimeout(ctx, 10*refusalTimeout)
		defer cancel()
		stream, err := anonymous.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, method)
		require.NoError(t, err)
		err = stream.RecvMsg(new(healthpb.HealthCheckResponse))
		require.NoError(t, ctx.Err(), "method=%s is still waiting for its request", method)
		return status.Code(err)
	}

	t.Run("a caller is authenticated before its request is read", func(t *testing.T) {
		for _, method := range []string{tessalyv1.RegistryService_BatchWrite_FullMethodName, tessalyv1.CheckService_CheckStream_FullMethodName} {
			require.Equal(t, codes.Unauthenticated, callWithoutMessage(t, c.ctx, method))
			require.Equal(t, codes.PermissionDenied, callWithoutMessage(t, ordinaryContext, method))
		}
	})
	t.Run("an anonymous health check must send its request promptly", func(t *testing.T) {
		_, err := healthpb.NewHealthClient(anonymous).Check(c.ctx, new(healthpb.HealthCheckRequest))
		require.NoError(t, err)
		require.Equal(t, codes.DeadlineExceeded, callWithoutMessage(t, c.ctx, healthpb.Health_Check_FullMethodName))
		require.Equal(t, codes.DeadlineExceeded, callWithoutMessage(t, c.ctx, healthpb.Health_Watch_FullMethodName))
	})
	t.Run("a token without a reserved scope learns no endpoint", func(t *testing.T) {
		_, err := tessalyv1.NewClusterServiceClient(anonymous).ListEndpoints(ordinaryContext, new(tessalyv1.ListEndpointsRequest))
		require.Equal(t, codes.PermissionDenied, status.Code(err))
	})
	t.Run("large metadata is refused", func(t *testing.T) {
		ctx := metadata.AppendToOutgoingContext(c.ctx, "padding", strings.Repeat("x", 1<<20))
		_, err := healthpb.NewHealthClient(anonymous).Check(ctx, new(healthpb.HealthCheckRequest))
		require.Error(t, err)
	})
	t.Run("each method has its own size limit", func(t *testing.T) {
		buildText := func(size int) string { return strings.Repeat("x", size) }
		connection := c.dialGateway("a1")
		_, err := sendCheck(c.ctx, connection, buildText(64<<10))
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, "expected at most 65536")
		stream, err := tessalyv1.NewCheckServiceClient(connection).CheckStream(c.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&tessalyv1.CheckStreamRequest{Tokens: []string{buildText(1 << 20)}}))
		_, err = stream.Recv()
		require.ErrorContains(t, err, "expected at most 1048576")
		_, err = c.operator.GetAccount(c.ctx, buildText(2<<20))
		require.ErrorContains(t, err, "expected at most 2097152")
		_, err = c.operator.WriteBatch(c.ctx, []client.Operation{client.CreateAccount{Name: "large", Document: make([]byte, 9<<20)}})
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "%v", err)
		require.ErrorContains(t, err, "expected at most 8388608")
		// The Go client has not sent that batch.
		_, err = tessalyv1.NewRegistryServiceClient(connection).BatchWrite(c.ctx, &tessalyv1.BatchWriteRequest{RequestId: buildText(9 << 20)})
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "%v", err)
		require.ErrorContains(t, err, "larger than max")
	})
	t.Run("the largest valid batch is accepted", func(t *testing.T) {
		operations := make([]client.Operation, registry.MaxBatchSize/registry.MaxDocumentSize)
		for index := range operations {
			operations[index] = client.CreateAccount{Name: fmt.Sprint("large/", index), Document: make([]byte, registry.MaxDocumentSize-64)}
		}
		_, err := c.operator.WriteBatch(c.ctx, operations)
		require.NoError(t, err)
	})
	t.Run("a request with too many fields is not decoded", func(t *testing.T) {
		request := &tessalyv1.BatchWriteRequest{Operations: slices.Repeat([]*tessalyv1.Operation{{}}, 1<<20)}
		_, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")).BatchWrite(c.ctx, request)
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
		require.ErrorContains(t, err, "too many fields")
	})
}

// These responses exceed what a gateway reserves for a read at first.
func TestLargeReadsAreComplete(t *testing.T) {
	const recordCount = 40
	c := startCluster(t, devcluster.Options{})
	document, scopes := make([]byte, registry.MaxDocumentSize), buildLargestScopes()
	_, _ = rand.Read(document)
	c.commitWrite(client.CreateAccount{Name: ledgerAccount, Scopes: scopes, Document: document})
	var operations []client.Operation
	for index := range recordCount {
		operations = append(operations, client.CreateAccount{Name: fmt.Sprint("large/", index), Scopes: scopes}, client.IssueToken{Account: ledgerAccount, Scopes: scopes})
	}
	_, err := c.operator.WriteBatch(c.ctx, operations)
	require.NoError(t, err)

	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	// In total the reads return more than the budget, so a reservation that is not released fails the test.
	for range 300 {
		account, err := callUntilAnswered(c, func() (*tessalyv1.Account, error) {
			return service.GetAccount(c.ctx, &tessalyv1.GetAccountRequest{Name: ledgerAccount})
		})
		require.NoError(t, err)
		require.True(t, bytes.Equal(document, account.GetDocument()))
	}
	require.Len(t, c.listAccountNames(c.operator), recordCount+1)
	tokens, err := callUntilAnswered(c, func() (*tessalyv1.ListTokensResponse, error) {
		return service.ListTokens(c.ctx, &tessalyv1.ListTokensRequest{Account: ledgerAccount})
	})
	require.NoError(t, err)
	require.Len(t, tokens.GetTokens(), recordCount)
}

func buildLargestScopes() []string {
	scopes := make([]string, registry.MaxScopeCount)
	for index := range scopes {
		scopes[index] = fmt.Sprintf("%0*d", registry.MaxScopeLength, index)
	}
	return scopes
}

// A gRPC client with default settings accepts messages of up to 4 MiB.
func TestCheckStreamDividesLargeResponses(t *testing.T) {
	const checkCount = 4096
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		issued := c.createAccountWithToken(ledgerAccount, buildLargestScopes()...)
		stream, err := tessalyv1.NewCheckServiceClient(c.dialGateway("a1")).CheckStream(c.ctx, grpc.MaxCallRecvMsgSize(4<<20))
		require.NoError(t, err)
		require.NoError(t, stream.Send(&tessalyv1.CheckStreamRequest{
			Tokens: slices.Repeat([]string{issued.Token}, checkCount), SendTimeUnixNanos: time.Now().UnixNano(),
		}))
		for answered := map[uint64]bool{}; len(answered) < checkCount; {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Len(t, response.GetResults(), len(response.GetCheckIds()))
			for index, checkID := range response.GetCheckIds() {
				require.False(t, answered[checkID], "check_id=%d has two results", checkID)
				require.NotEqual(t, tessalyv1.CheckResult_CHECK_RESULT_INVALID, response.GetResults()[index].GetResult())
				answered[checkID] = true
			}
		}
	})
}

// Without a send time, each batch of a caller with an admin token is authenticated on its own goroutine.
func TestUnreadCheckStreamHoldsFewGoroutines(t *testing.T) {
	const windowSize, batchCount, expectedLimit = 64 << 10, 8000, 1500
	c := startCluster(t, devcluster.Options{})
	admin := c.createAccountWithToken("payments/checker", "tessaly:check")
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+admin.Token)
	stream, err := tessalyv1.NewCheckServiceClient(c.dialWithoutCertificate("a1", grpc.WithStaticStreamWindowSize(windowSize))).CheckStream(ctx)
	require.NoError(t, err)
	initialCount := c.readMetric("a1", "go_goroutines")
	// The results of these batches fill the flow-control window.
	for range 4 {
		require.NoError(t, stream.Send(&tessalyv1.CheckStreamRequest{FirstCheckId: 1 << 63, Tokens: make([]string, 2048)}))
	}
	for range batchCount {
		require.NoError(t, stream.Send(&tessalyv1.CheckStreamRequest{Tokens: []string{""}}))
	}
	for start := time.Now(); time.Since(start) < refusalTimeout; time.Sleep(pollInterval) {
		require.Less(t, c.readMetric("a1", "go_goroutines")-initialCount, float64(expectedLimit))
	}
}
