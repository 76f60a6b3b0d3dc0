package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/core/apierror"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

var (
	committed      = &tessalyv1.WriteResult{Revision: 3}
	errUnavailable = apierror.New(client.ReasonUnavailable, "no quorum")
	errOverloaded  = apierror.New(client.ReasonOverloaded, "queue is full")
	errExpired     = apierror.New(client.ReasonAttemptExpired, "the attempt time is old")
	errDenied      = apierror.New(client.ReasonPermissionDenied, "no scope")
	errNotFound    = apierror.New(client.ReasonNotFound, "no account")
)

func TestWriteOutcomes(t *testing.T) {
	for name, testCase := range map[string]struct {
		replies         []any
		expectedOutcome client.Outcome
		expectedReason  client.ErrorReason
	}{
		"committed":                          {[]any{committed}, client.OutcomeCommitted, 0},
		"committed after retries":            {[]any{errUnavailable, errOverloaded, committed}, client.OutcomeCommitted, 0},
		"committed after an expired attempt": {[]any{errExpired, committed}, client.OutcomeCommitted, 0},
		"rejected":                           {[]any{errDenied}, client.OutcomeRejected, client.ReasonPermissionDenied},
		"rejected after overload":            {[]any{errOverloaded, errDenied}, client.OutcomeRejected, client.ReasonPermissionDenied},
		"gateway rejection after unknown":    {[]any{errUnavailable, errDenied}, client.OutcomeUnknown, client.ReasonUnavailable},
		"recorded rejection after unknown":   {[]any{errUnavailable, errNotFound}, client.OutcomeRejected, client.ReasonNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMockCluster(t, "a", "b")
			cluster.setReplies(testCase.replies...)
			result, err := cluster.openClient(t).Write(t.Context(), client.IssueToken{Account: "payments/ledger"})
			require.Equal(t, testCase.expectedOutcome, client.OutcomeOf(err), "%v", err)
			require.Equal(t, testCase.expectedReason, client.ReasonOf(err))

			requests := cluster.getRequests()
			require.Len(t, requests, len(testCase.replies))
			first := requests[0].(*tessalyv1.IssueTokenRequest)
			require.NotEmpty(t, first.RequestId)
			for _, request := range requests {
				require.True(t, proto.Equal(first, request), "every attempt is identical")
			}
			if testCase.expectedOutcome == client.OutcomeRejected {
				require.Zero(t, result)
				return
			}
			tokenID, err := client.ComputeTokenID(result.Token)
			require.NoError(t, err)
			require.Equal(t, first.TokenId, tokenID)
			require.Equal(t, tokenID, result.TokenID)
		})
	}
}

// grpc-go reports a reset with ENHANCE_YOUR_CALM or FLOW_CONTROL_ERROR in this way, and a proxy may send one at any time.
func TestResourceExhaustedWithoutAReasonLeavesTheOutcomeUnknown(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.setReplies(status.Error(codes.ResourceExhausted, "stream terminated by RST_STREAM with error code: ENHANCE_YOUR_CALM"), errDenied)
	results, err := cluster.openClient(t).WriteBatch(t.Context(), []client.Operation{client.IssueToken{Account: "payments/ledger"}})
	require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err), "%v", err)
	require.NotEmpty(t, results[0].TokenID)
}

func TestRefusedConnectionDoesNotObscureRejection(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.setReplies(errDenied)
	cluster.gateways[0].server.Stop()
	_, err := cluster.openClient(t).Write(t.Context(), client.RevokeAccount{Name: "x"})
	require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
}

func TestWriteLeavesSilentGateway(t *testing.T) {
	cluster := startMockCluster(t, "a", "b")
	cluster.setHandler(func(ctx context.Context, callIndex int, _ proto.Message) (proto.Message, error) {
		if callIndex == 0 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return committed, nil
	})
	result, err := cluster.openClient(t).Write(t.Context(), client.DeleteAccount{Name: "x"})
	require.NoError(t, err)
	require.EqualValues(t, 3, result.Revision)
}

func TestWriteTimeoutIsUnknown(t *testing.T) {
	cluster := startMockCluster(t, "a")
	cluster.setReplies(errUnavailable)
	c := cluster.openClient(t, func(options *client.Options) { options.RequestTimeout = 100 * time.Millisecond })
	_, err := c.Write(t.Context(), client.CreateAccount{Name: "x"}, client.WithRequestID("job-1"))
	require.Equal(t, client.OutcomeUnknown, client.OutcomeOf(err))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "request_id=job-1")
}

func TestBatchMergesAttempts(t *testing.T) {
	fail := func(err error) *tessalyv1.WriteResult { return &tessalyv1.WriteResult{Error: apierror.ToProto(err)} }
	cluster := startMockCluster(t, "a", "b")
	cluster.setReplies(
		&tessalyv1.BatchWriteResponse{Results: []*tessalyv1.WriteResult{committed, fail(errNotFound), fail(errOverloaded), fail(errUnavailable)}},
		&tessalyv1.BatchWriteResponse{Results: []*tessalyv1.WriteResult{fail(errUnavailable), fail(errUnavailable), committed, fail(errUnavailable)}},
		errDenied,
	)
	results, err := cluster.openClient(t).WriteBatch(t.Context(), []client.Operation{
		client.CreateAccount{Name: "a"}, client.DeleteAccount{Name: "b"}, client.IssueToken{Account: "c"}, client.RevokeAccount{Name: "d"},
	})
	require.ErrorContains(t, err, "operations[1]: no account")
	var outcomes []client.Outcome
	for _, result := range results {
		outcomes = append(outcomes, client.OutcomeOf(result.Err))
	}
	require.Equal(t, []client.Outcome{client.OutcomeCommitted, client.OutcomeRejected, client.OutcomeCommitted, client.OutcomeUnknown}, outcomes)
	require.NotEmpty(t, results[2].Token)
}

func TestBadOperationsAreRejected(t *testing.T) {
	cluster := startMockCluster(t, "a")
	c := cluster.openClient(t)
	secret, tokenID := client.GenerateToken("x", time.Now().Add(time.Hour))
	for _, operation := range []client.Operation{
		client.RevokeToken{TokenID: secret},
		client.RotateToken{TokenID: "tid1_short"},
		client.IssueToken{Account: "x", TTL: -time.Second},
		client.IssueToken{Account: "x", TTL: time.Second, TokenID: tokenID},
	} {
		_, err := c.Write(t.Context(), operation)
		require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err))
		require.NotContains(t, err.Error(), secret)
		results, _ := c.WriteBatch(t.Context(), []client.Operation{client.CreateAccount{Name: "y"}, operation})
		require.Equal(t, client.OutcomeRejected, client.OutcomeOf(results[0].Err))
	}
	_, err := c.Write(t.Context(), client.CreateAccount{Name: "x", Document: make([]byte, 65<<20)})
	require.Equal(t, client.ReasonInvalidArgument, client.ReasonOf(err), "%v", err)
	require.Empty(t, cluster.getRequests())
}

func TestListingFollowsPageTokens(t *testing.T) {
	cluster := startMockCluster(t, "a")
	cluster.setReplies(
		&tessalyv1.ListAccountsResponse{Accounts: []*tessalyv1.Account{{Name: "a"}}, NextPageToken: "1"},
		errUnavailable,
		&tessalyv1.ListAccountsResponse{NextPageToken: "2"},
		&tessalyv1.ListAccountsResponse{Accounts: []*tessalyv1.Account{{Name: "b"}}},
	)
	var names, pageTokens []string
	for account, err := range cluster.openClient(t).ListAccounts(t.Context(), client.KeyRange{}) {
		require.NoError(t, err)
		names = append(names, account.Name)
	}
	for _, request := range cluster.getRequests() {
		pageTokens = append(pageTokens, request.(*tessalyv1.ListAccountsRequest).PageToken)
	}
	require.Equal(t, []string{"a", "b"}, names)
	require.Equal(t, []string{"", "1", "1", "2"}, pageTokens)
}

func TestAdminTokenIsSent(t *testing.T) {
	cluster := startMockCluster(t, "a")
	cluster.setHandler(func(ctx context.Context, _ int, _ proto.Message) (proto.Message, error) {
		return &tessalyv1.Account{Scopes: metadata.ValueFromIncomingContext(ctx, "authorization")}, nil
	})
	account, err := cluster.openClient(t, func(options *client.Options) { options.AdminToken = "secret" }).GetAccount(t.Context(), "x")
	require.NoError(t, err)
	require.Equal(t, []string{"Bearer secret"}, account.Scopes)
}

func TestCertificateOfAnotherCAIsUnauthenticated(t *testing.T) {
	cluster := startMockCluster(t, "a")
	other := pkitest.NewCluster(t).IssueCredentials(t, pki.Identity{Role: pki.RoleOperator, Name: "other"})
	c := cluster.openClient(t, func(options *client.Options) {
		options.TLS.GetClientCertificate = other.ClientConfig(pki.RoleNode, "").GetClientCertificate
	})
	_, err := c.GetAccount(t.Context(), "x")
	require.Equal(t, client.ReasonUnauthenticated, client.ReasonOf(err), "%v", err)
}

func TestNewRejectsBadOptions(t *testing.T) {
	_, err := client.New(client.Options{})
	require.ErrorContains(t, err, "Endpoints is empty")
	_, err = client.New(client.Options{Endpoints: []client.Endpoint{{Address: "no-port"}}})
	require.ErrorContains(t, err, `address="no-port"`)
}

func TestTimeoutReportsARefusalRatherThanAStoppedGateway(t *testing.T) {
	cluster := startMockCluster(t, "a", "a", "a")
	cluster.gateways[1].server.Stop()
	cluster.gateways[2].server.Stop()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Between two calls the client tries the stopped gateways.
	cluster.setHandler(func(callContext context.Context, callIndex int, _ proto.Message) (proto.Message, error) {
		if callIndex == 2 {
			cancel()
			<-callContext.Done()
		}
		return nil, apierror.New(client.ReasonUnavailable, "the shard has no leader")
	})
	_, err := cluster.openClient(t).Write(ctx, client.CreateAccount{Name: "a"})
	require.ErrorContains(t, err, "the shard has no leader")
}
