package tests

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/client"
)

const queuedCheckCount = 50

// checkQueue is a stream of checks of one token, which can be filled while its gateway is paused.
type checkQueue struct {
	cluster                  *testCluster
	gateway, secret          string
	stream                   tessalyv1.CheckService_CheckStreamClient
	recorder                 *writeRecorder
	sentCount, receivedCount uint64
	// clockOffset is added to the send times.
	clockOffset time.Duration
}

func (c *testCluster) openCheckQueue(gateway, secret string) *checkQueue {
	options, err := client.LoadProfile(c.ClientConfigFile())
	require.NoError(c.t, err)
	recorder := &writeRecorder{TransportCredentials: credentials.NewTLS(options.TLS)}
	connection, err := grpc.NewClient(c.getNode(gateway).GRPCAddress, grpc.WithTransportCredentials(recorder))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	stream, err := tessalyv1.NewCheckServiceClient(connection).CheckStream(c.ctx)
	require.NoError(c.t, err)
	return &checkQueue{cluster: c, gateway: gateway, secret: secret, stream: stream, recorder: recorder}
}

// sendChecks sends one message for each check, and returns the first one's ID once all have been written to the socket.
func (q *checkQueue) sendChecks(checkCount int) (firstCheckID uint64) {
	firstCheckID = q.sentCount
	for range checkCount {
		require.NoError(q.cluster.t, q.stream.Send(&tessalyv1.CheckStreamRequest{
			FirstCheckId: q.sentCount, Tokens: []string{q.secret}, SendTimeUnixNanos: time.Now().Add(q.clockOffset).UnixNano(),
		}))
		q.sentCount++
	}
	q.cluster.waitUntil(func() error {
		if writtenCount := q.recorder.countOccurrences(q.secret); uint64(writtenCount) != q.sentCount {
			return fmt.Errorf("written_check_count=%d, expected %d", writtenCount, q.sentCount)
		}
		return nil
	})
	return firstCheckID
}

// receiveResults waits for all outstanding results, and returns how many of those from firstCheckID on are valid.
func (q *checkQueue) receiveResults(firstCheckID uint64) (validCount int) {
	for q.receivedCount < q.sentCount {
		response, err := q.stream.Recv()
		require.NoError(q.cluster.t, err)
		for index, result := range response.GetResults() {
			if response.GetCheckIds()[index] >= firstCheckID && result.GetResult() == tessalyv1.CheckResult_CHECK_RESULT_VALID {
				validCount++
			}
			q.receivedCount++
		}
	}
	return validCount
}

// waitUntilValid waits until the gateway calls the token valid, and does so from a lease if the cluster has leases.
func (q *checkQueue) waitUntilValid() {
	c := q.cluster
	check := func(context.Context) error {
		if q.receiveResults(q.sendChecks(1)) == 0 {
			return fmt.Errorf("gateway=%s does not call the token valid", q.gateway)
		}
		return nil
	}
	if c.hasLeases {
		c.waitForLeasePath(q.gateway, check)
	} else {
		c.waitUntil(func() error { return check(c.ctx) })
	}
}

// writeRecorder keeps the plaintext that its connection has written to the socket. gRPC's Send only queues a message.
type writeRecorder struct {
	credentials.TransportCredentials
	mutex   sync.Mutex
	written []byte
}

func (r *writeRecorder) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := r.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	return recordedConnection{connection, r}, info, nil
}

func (r *writeRecorder) countOccurrences(text string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return bytes.Count(r.written, []byte(text))
}

type recordedConnection struct {
	net.Conn
	recorder *writeRecorder
}

func (c recordedConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.recorder.mutex.Lock()
	defer c.recorder.mutex.Unlock()
	c.recorder.written = append(c.recorder.written, data[:byteCount]...)
	return byteCount, err
}
