package grpcserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessaly/registry/internal/transport/poller"
)

func TestAgeOfARequestStartsAfterItWasSent(t *testing.T) {
	ages := make(chan time.Duration, 1)
	client, _ := startServer(t, func(ctx context.Context) error {
		age, turnItemCount, isCall := CountMessage(ctx, 3)
		if ages <- age; !isCall || turnItemCount == 0 || turnItemCount%3 != 0 {
			return errors.New("the message was not counted")
		}
		return nil
	}).dial(t)
	// A request can share a turn with its predecessor.
	require.Eventually(t, func() bool {
		startTime := poller.ReadClock()
		err := callEcho(t.Context(), client, nil)
		age := <-ages
		return err == nil && age > 0 && age < poller.ReadClock()-startTime
	}, testTimeout, pollInterval)
}

// readAheadCredentials reads the client's first frames during the handshake, as TLS does if they follow its last message closely.
type readAheadCredentials struct {
	credentials.TransportCredentials
}

func (c readAheadCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	input := bufio.NewReader(raw)
	_, readErr := input.Peek(1)
	_, info, err := c.TransportCredentials.ServerHandshake(raw)
	return bufferedConnection{raw, input}, info, errors.Join(readErr, err)
}

func TestRequestThatWasReadWithTheHandshakeIsNoOlderThanItsConnection(t *testing.T) {
	ages := make(chan time.Duration, 1)
	server := startServer(t, func(ctx context.Context) error {
		age, _, _ := CountMessage(ctx, 1)
		ages <- age
		return nil
	}, func(options *Options) { options.Credentials = readAheadCredentials{insecure.NewCredentials()} })
	input := bytes.NewBufferString(http2.ClientPreface)
	client := &frameClient{Framer: http2.NewFramer(input, nil)}
	require.NoError(t, client.WriteSettings())
	client.sendCall(1, emptyMessage)

	startTime := poller.ReadClock()
	connection, err := net.Dial("tcp", server.address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(input.Bytes())
	require.NoError(t, err)
	age := <-ages
	require.Less(t, age, poller.ReadClock()-startTime)
}

// A handler that waits for a slow client must not make the server seem overloaded.
func TestAgeDoesNotGrowAfterTheInputIsRead(t *testing.T) {
	client, _ := startServer(t, func(ctx context.Context) error {
		firstAge, _, _ := CountMessage(ctx, 1)
		ReleaseReader(ctx)
		time.Sleep(time.Millisecond)
		if secondAge, _, _ := CountMessage(ctx, 1); secondAge != firstAge {
			return errors.New("the age has changed")
		}
		return nil
	}).dial(t)
	require.NoError(t, callEcho(t.Context(), client, nil))
}
