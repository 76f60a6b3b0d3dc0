package tests

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/registry"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func buildCreateOperation(name string) *tessalyv1.Operation {
	return &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: &tessalyv1.CreateAccountRequest{Name: name}}}
}

func (c *testCluster) listAccountNames(registryClient *client.Client) (names []string) {
	for account, err := range registryClient.ListAccounts(c.ctx, client.KeyRange{}) {
		require.NoError(c.t, err)
		names = append(names, account.Name)
	}
	return names
}

func TestRequestIDTakesEffectOnceAcrossFailover(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.pinLeader(ledgerAccount, "a1")
	original := client.UpdateAccount{Name: ledgerAccount, Scopes: &[]string{"original"}}
	expected, err := c.openGatewayClient("a1").Write(c.ctx, original, client.WithRequestID("update-1"))
	require.NoError(t, err)
	c.commitWrite(client.UpdateAccount{Name: ledgerAccount, Scopes: &[]string{"newer"}})
	require.NoError(t, c.KillNodes("a1"))

	survivor := c.openGatewayClient("b1")
	actual, err := survivor.Write(c.ctx, original, client.WithRequestID("update-1"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = survivor.Write(c.ctx, client.DeleteAccount{Name: ledgerAccount}, client.WithRequestID("update-1"))
	require.Equal(t, tessalyv1.ErrorReason_ERROR_REASON_REQUEST_ID_REUSED, client.ReasonOf(err))
	account, err := survivor.GetAccount(c.ctx, ledgerAccount)
	require.NoError(t, err)
	require.Equal(t, []string{"newer"}, account.Scopes)
}

func TestPageTokensWorkOnEveryGateway(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	var expected []string
	operations := []client.Operation{client.CreateAccount{Name: "before"}, client.CreateAccount{Name: "trailing"}}
	for index := range 100 {
		expected = append(expected, fmt.Sprintf("paged/%03d", index))
		operations = append(operations, client.CreateAccount{Name: expected[index]})
	}
	_, err := c.operator.WriteBatch(c.ctx, operations)
	require.NoError(t, err)

	var actual []string
	request := &tessalyv1.ListAccountsRequest{Range: &tessalyv1.KeyRange{Prefix: "paged/"}, PageSize: 7}
	for pageIndex := 0; pageIndex == 0 || request.GetPageToken() != ""; pageIndex++ {
		service := tessalyv1.NewRegistryServiceClient(c.dialGateway(c.listGateways()[pageIndex%3]))
		page, err := callUntilAnswered(c, func() (*tessalyv1.ListAccountsResponse, error) { return service.ListAccounts(c.ctx, request) })
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.GetAccounts()), 7)
		for _, account := range page.GetAccounts() {
			actual = append(actual, account.GetName())
		}
		request.PageToken = page.GetNextPageToken()
	}
	require.Equal(t, expected, actual)
}

func TestServerGeneratedTokenIsValid(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("b1"))
	issued, err := callUntilAnswered(c, func() (*tessalyv1.WriteResult, error) {
		return service.IssueToken(c.ctx, &tessalyv1.IssueTokenRequest{Account: ledgerAccount})
	})
	require.NoError(t, err)
	c.requireValid(issued.GetToken())
	tokenID, err := client.ComputeTokenID(issued.GetToken())
	require.NoError(t, err)
	require.Equal(t, tokenID, issued.GetTokenId())
}

func TestBadRequestsChangeNothing(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	service := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1"))
	writeBatch := func(operations ...*tessalyv1.Operation) error {
		_, err := service.BatchWrite(c.ctx, &tessalyv1.BatchWriteRequest{Operations: operations})
		return err
	}
	listAccounts := func(request *tessalyv1.ListAccountsRequest) error {
		_, err := service.ListAccounts(c.ctx, request)
		return err
	}
	_, documentErr := service.CreateAccount(c.ctx, &tessalyv1.CreateAccountRequest{Name: "large", Document: make([]byte, registry.MaxDocumentSize+1)})
	_, tokenIDErr := service.RevokeToken(c.ctx, &tessalyv1.RevokeTokenRequest{TokenId: "tid1_truncated"})
	_, prefixErr := service.RevokePrefix(c.ctx, &tessalyv1.RevokePrefixRequest{})
	for cause, err := range map[string]error{
		"document":     documentErr,
		"token_id":     tokenIDErr,
		"prefix":       prefixErr,
		"account name": writeBatch(buildCreateOperation("valid"), buildCreateOperation("not valid")),
		"operation":    writeBatch(buildCreateOperation("valid"), &tessalyv1.Operation{}),
		"10001":        writeBatch(slices.Repeat([]*tessalyv1.Operation{buildCreateOperation("valid")}, registry.MaxBatchOperations+1)...),
		"page_token":   listAccounts(&tessalyv1.ListAccountsRequest{PageToken: "not-a-page-token"}),
		"page_size":    listAccounts(&tessalyv1.ListAccountsRequest{PageSize: -1}),
		"start":        listAccounts(&tessalyv1.ListAccountsRequest{Range: &tessalyv1.KeyRange{Start: "z", End: "a"}}),
	} {
		require.Equal(t, codes.InvalidArgument, status.Code(err), "cause=%s, error=%v", cause, err)
		require.ErrorContains(t, err, cause)
	}
	require.Empty(t, c.listAccountNames(c.operator))
	for _, malformed := range []string{"", "tsr_", "password"} {
		c.requireInvalid(malformed, tessalyv1.InvalidReason_INVALID_REASON_MALFORMED)
	}
}

func TestHealthAndReflection(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	connection := c.dialGateway("a1")
	reflection, err := reflectionpb.NewServerReflectionClient(connection).ServerReflectionInfo(c.ctx)
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}))
	response, err := reflection.Recv()
	require.NoError(t, err)
	var services []string
	for _, service := range response.GetListServicesResponse().GetService() {
		services = append(services, service.GetName())
	}
	require.Subset(t, services, []string{"tessaly.v1.CheckService", "tessaly.v1.RegistryService", "tessaly.v1.ClusterService"})

	health, err := healthpb.NewHealthClient(connection).Watch(c.ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	waitForHealth := func(expected healthpb.HealthCheckResponse_ServingStatus) {
		for {
			update, err := health.Recv()
			require.NoError(t, err, "expected status=%s", expected)
			if update.GetStatus() == expected {
				return
			}
		}
	}
	waitForHealth(healthpb.HealthCheckResponse_SERVING)
	require.NoError(t, c.Isolate("a1"))
	waitForHealth(healthpb.HealthCheckResponse_NOT_SERVING)
	require.NoError(t, c.Heal())
	waitForHealth(healthpb.HealthCheckResponse_SERVING)
}
