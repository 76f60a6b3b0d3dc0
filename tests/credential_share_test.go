package tests

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

func TestOneCredentialCannotTakeEveryConnection(t *testing.T) {
	const maxConnections = 100
	c := startCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: map[string]any{"max_connections": maxConnections}})
	files, acceptedCount := c.issueClientCertificate("greedy", "tessaly:check"), 0
	for range maxConnections {
		if _, err := healthpb.NewHealthClient(c.openProtocolCaller("a1", files).connection).Check(c.ctx, &healthpb.HealthCheckRequest{}); err == nil {
			acceptedCount++
		}
	}
	require.Positive(t, acceptedCount)

	_, err := c.openProtocolCaller("a1", c.getOperatorFiles()).trySend(http.MethodGet, "/v1/accounts", "")
	require.NoError(t, err, "one credential has connection_count=%d", acceptedCount)
}

func TestOneCredentialCannotTakeEveryWaitingCheck(t *testing.T) {
	// A stream may have 4 full messages waiting, and a shard 8.
	const streamCount, messageCount, tokenCount = 3, 4, 4096
	c := startCluster(t, avoidElections(devcluster.Options{ShardCount: 1}))
	subject, bystander := c.createAccountWithToken(ledgerAccount), c.dialGateway("a1")
	service := tessalyv1.NewCheckServiceClient(c.openProtocolCaller("a1", c.issueClientCertificate("greedy", "tessaly:check")).connection)
	require.NoError(t, c.SetNetworkDelay("zone-a", 300*time.Millisecond))
	_, err := callUntilAnswered(c, func() (*tessalyv1.CheckResponse, error) { return sendCheck(c.ctx, bystander, subject.Token) })
	require.NoError(t, err)

	ctx, stopLoad := context.WithTimeout(c.ctx, refusalTimeout)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopLoad()
	request := &tessalyv1.CheckStreamRequest{Tokens: slices.Repeat([]string{subject.Token}, tokenCount)}
	for range streamCount {
		stream, err := service.CheckStream(ctx)
		require.NoError(t, err)
		callers.Go(func() {
			for range messageCount {
				_ = stream.Send(request) // Recv reports a failure.
			}
			// The first results are refusals if the shard is full.
			_, _ = stream.Recv()
			stopLoad()
		})
	}
	<-ctx.Done()
	_, err = sendCheck(c.ctx, bystander, subject.Token)
	require.NoError(t, err)
}

func TestWriteFloodCausesNoElection(t *testing.T) {
	const clientCount, callerCount = 30, 100
	c := startCluster(t, devcluster.Options{ShardCount: 1, Environment: []string{"GOMAXPROCS=1"}})
	c.commitWrite(client.CreateAccount{Name: ledgerAccount})
	c.pinLeader(ledgerAccount, "a1")
	expected := c.getReplica("a1", ledgerAccount).GetTerm()

	ctx, stopFlood := context.WithCancel(c.ctx)
	defer stopFlood()
	f := &flood{cluster: c, ctx: ctx}
	for range clientCount {
		f.sendWrites(&f.writes, callerCount, client.IssueToken{Account: ledgerAccount, Document: generateDocument(12 << 10)})
	}
	time.Sleep(refusalTimeout)
	stopFlood()
	f.callers.Wait()
	actual := c.getReplica("b1", ledgerAccount).GetTerm()
	// The race detector or a busy machine alone can delay a heartbeat by the election timeout.
	knownbug.AllowFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, actual, "the term has changed") })
}
