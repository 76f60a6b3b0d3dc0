package tests

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/admission/overload"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/transport"
)

func buildCreateCall(callID uint64, name, requestID string) *tessalyv1.WriteCall {
	request := &tessalyv1.CreateAccountRequest{Name: name, RequestId: requestID}
	return &tessalyv1.WriteCall{
		CallId: callID, SendTimeUnixNanos: time.Now().UnixNano(),
		Operation: &tessalyv1.Operation{Kind: &tessalyv1.Operation_CreateAccount{CreateAccount: request}},
	}
}

func TestWriteStreamAnswersEachCallBeforeItEnds(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	stream, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")).WriteStream(c.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{
		buildCreateCall(1, ledgerAccount, "create"), buildCreateCall(2, "bad name", ""), {CallId: 3}, buildCreateCall(4, ledgerAccount, "create"),
		{CallId: 5, Operation: &tessalyv1.Operation{Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: "absent"}}}},
	}}))
	require.NoError(t, stream.CloseSend())
	results := make(map[uint64]*tessalyv1.WriteResult)
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		for _, reply := range message.GetReplies() {
			results[reply.GetCallId()] = reply.GetResult()
		}
	}
	require.Len(t, results, 5)
	require.NotZero(t, results[1].GetAccountUid(), "result=%v", results[1])
	require.Equal(t, results[1].GetAccountUid(), results[4].GetAccountUid(), "a repeated request ID has the same result")
	require.Equal(t, client.ReasonInvalidArgument, results[2].GetError().GetReason())
	require.Equal(t, client.ReasonInvalidArgument, results[3].GetError().GetReason())
	require.Equal(t, client.ReasonNotFound, results[5].GetError().GetReason())
}

func TestRevokedAdminTokenCannotWriteOnItsOpenStream(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		adminToken := c.createAccountWithToken("admins/writer", "tessaly:write:payments/")
		service := tessalyv1.NewRegistryServiceClient(c.openAdminClient("c1", "").Connection())
		ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken.Token)
		stream, err := service.WriteStream(ctx)
		require.NoError(t, err)
		createOnStream := func(name string) *tessalyv1.Error {
			require.NoError(t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: []*tessalyv1.WriteCall{buildCreateCall(1, name, "")}}))
			message, err := stream.Recv()
			require.NoError(t, err)
			return message.GetReplies()[0].GetResult().GetError()
		}
		require.Nil(t, createOnStream("payments/first"))
		require.Equal(t, client.ReasonPermissionDenied, createOnStream("search/first").GetReason())

		c.commitWrite(client.RevokeToken{TokenID: adminToken.TokenID})
		require.Equal(t, client.ReasonUnauthenticated, createOnStream("payments/second").GetReason())
		anonymous, err := service.WriteStream(c.ctx)
		require.NoError(t, err)
		_, err = anonymous.Recv()
		require.Equal(t, codes.Unauthenticated, status.Code(err))
	})
}

func TestStalledShardDoesNotStopAWriteStream(t *testing.T) {
	// A leader with a stalled disk steps down after two election timeouts, and the writes that wait for it then fail.
	c := startCluster(t, avoidElections(devcluster.Options{NodesPerZone: 2}))
	require.NoError(t, c.SetBalancingSuspended(c.ctx, true))
	stores := devcluster.ListNames(c.ListNodes(devcluster.RoleStore))
	stalledStores := c.getReplica(c.waitForLeader(ledgerAccount, stores...), ledgerAccount).GetVoters()
	healthyAccount := ledgerAccount
	for index := 0; slices.Contains(stalledStores, c.waitForLeader(healthyAccount, stores...)); index++ {
		require.Less(t, index, 100, "every shard is on stores=%v", stalledStores)
		healthyAccount = fmt.Sprintf("healthy-%d", index)
	}
	c.commitWrite(client.CreateAccount{Name: healthyAccount})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	// A gateway that gets no CPU for a second fails the writes to every shard. Only that attempt is repeated, or one in
	// which no write waited.
	c.waitUntil(func() error {
		c.commitWrite(client.IssueToken{Account: ledgerAccount})
		return writePastStalledShard(c, stalledStores, healthyAccount)
	})
}

// overloadRefusals bounds how often saturated CPUs refuse a write that was sent after those to a stalled shard.
type overloadRefusals struct {
	firstTime time.Time
	// lateCount counts the refusals from startupDuration after firstTime on.
	lateCount int
}

// recordRefusal fails the test if the refusals continue after the stalled writes must have given up their shares of the CPUs.
func (r *overloadRefusals) recordRefusal(t *testing.T) {
	// Starting those writes can saturate a slow machine, but none is queued for over 1 s, and their shard counts as stalled 200 ms later.
	// A later refusal follows 1 s in an otherwise empty queue, so maxLateCount allows a starved gateway 3 s more for those 200 ms.
	const startupDuration, maxLateCount = 1200 * time.Millisecond, 3
	if r.firstTime.IsZero() {
		r.firstTime = time.Now()
	} else if time.Since(r.firstTime) > startupDuration {
		r.lateCount++
	}
	require.LessOrEqual(t, r.lateCount, maxLateCount, "the writes to the stalled shard have kept their shares of the CPUs")
}

// writePastStalledShard returns an error unless a write to healthyAccount commits while the earlier writes of its stream wait.
func writePastStalledShard(c *testCluster, stalledStores []string, healthyAccount string) error {
	const stalledCount, healthyCallID = transport.MaxPublicStreams + 1, 0
	for _, name := range stalledStores {
		require.NoError(c.t, c.SetSyncDelay(c.ctx, name, time.Hour))
		defer func() { require.NoError(c.t, c.SetSyncDelay(c.ctx, name, 0)) }()
	}
	request := new(tessalyv1.WriteStreamRequest)
	for index := range uint64(stalledCount) {
		request.Calls = append(request.Calls, buildCreateCall(index+1, ledgerAccount, ""))
	}
	request.Calls = append(request.Calls, &tessalyv1.WriteCall{CallId: healthyCallID, Operation: &tessalyv1.Operation{
		Kind: &tessalyv1.Operation_IssueToken{IssueToken: &tessalyv1.IssueTokenRequest{Account: healthyAccount}},
	}})
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := tessalyv1.NewRegistryServiceClient(c.dialGateway("a1")).WriteStream(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, stream.Send(request))
	var healthyRefusals overloadRefusals
	for refusedCount := 0; ; {
		message, err := stream.Recv()
		require.NoError(c.t, err)
		for _, reply := range message.GetReplies() {
			switch failure, isHealthy := reply.GetResult().GetError(), reply.GetCallId() == healthyCallID; {
			case strings.Contains(failure.GetMessage(), "has no leader that this gateway can reach"):
				return fmt.Errorf("reply={%v}, expected that the healthy shard's write commits first", reply)
			case isHealthy && refusedCount == stalledCount:
				return errors.New("every write to the stalled shard was refused, expected that some wait")
			case isHealthy && strings.Contains(failure.GetMessage(), overload.ErrOverloaded.Error()):
				healthyRefusals.recordRefusal(c.t)
				require.NoError(c.t, stream.Send(&tessalyv1.WriteStreamRequest{Calls: request.GetCalls()[stalledCount:]}))
			case isHealthy:
				require.Nil(c.t, failure)
				return nil
			default:
				require.Equal(c.t, client.ReasonOverloaded, failure.GetReason(), "the healthy shard's write waited for reply=%v", reply)
				refusedCount++
			}
		}
	}
}
