package vault

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"

	"google.golang.org/grpc/credentials"
)

// alertReportingCredentials makes a client report the TLS alert with which a server rejects its certificate. In TLS 1.3 the
// client's handshake ends before that, so its first write can fail on the closed connection before the alert is read.
type alertReportingCredentials struct {
	credentials.TransportCredentials
}

func (c alertReportingCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	return &alertReportingConnection{Conn: connection}, info, nil
}

func (c alertReportingCredentials) Clone() credentials.TransportCredentials {
	return alertReportingCredentials{c.TransportCredentials.Clone()}
}

type alertReportingConnection struct {
	net.Conn
	hasReceivedData atomic.Bool
}

func (c *alertReportingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.hasReceivedData.Store(true)
	}
	return count, err
}

// Write leaves it to Read to report a connection that the server has closed without sending data.
func (c *alertReportingConnection) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	if !c.hasReceivedData.Load() && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		return len(data), nil
	}
	return count, err
}
