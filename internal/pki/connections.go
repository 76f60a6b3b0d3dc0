package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"

	"google.golang.org/grpc/credentials"
)

// TransportCredentials adapts one of the TLS configurations to gRPC. While Watch runs, a connection
// made with the result is closed, with its streams, once its peer's certificate is no longer accepted.
func (c *Credentials) TransportCredentials(config *tls.Config) credentials.TransportCredentials {
	return &trackingCredentials{TransportCredentials: credentials.NewTLS(config), owner: c}
}

type trackingCredentials struct {
	credentials.TransportCredentials
	owner *Credentials
}

func (t *trackingCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.trackConnection(t.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

func (t *trackingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.trackConnection(t.TransportCredentials.ServerHandshake(raw))
}

func (t *trackingCredentials) Clone() credentials.TransportCredentials {
	return &trackingCredentials{TransportCredentials: t.TransportCredentials.Clone(), owner: t.owner}
}

func (t *trackingCredentials) trackConnection(connection net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	tlsInfo, _ := info.(credentials.TLSInfo)
	if err != nil || len(tlsInfo.State.PeerCertificates) == 0 {
		return connection, info, err
	}
	tracked := &trackedConnection{Conn: connection, owner: t.owner, chain: tlsInfo.State.PeerCertificates}
	t.owner.connections.Store(tracked, nil)
	return tracked, info, nil
}

type trackedConnection struct {
	net.Conn
	owner *Credentials
	chain []*x509.Certificate
}

// NetConn returns the TLS connection.
func (t *trackedConnection) NetConn() net.Conn { return t.Conn }

func (t *trackedConnection) Close() error {
	t.owner.connections.Delete(t)
	return t.Conn.Close()
}

func (c *Credentials) closeRejectedConnections(logger *slog.Logger) {
	for key := range c.connections.Range {
		connection := key.(*trackedConnection)
		if _, err := c.Identify(connection.chain); err != nil {
			logger.Warn("closing connection", "remote_address", connection.RemoteAddr().String(), "error", err)
			// Closing sends a TLS alert, which blocks for seconds if the peer does not read.
			c.connections.Delete(connection)
			go func() { _ = connection.Close() }()
		}
	}
}
