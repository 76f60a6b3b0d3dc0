package transport

import (
	"time"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/transport/grpcserver"
)

const (
	// MaxPublicStreams bounds the concurrent calls on one connection to the public listener.
	MaxPublicStreams = 4096
	// maxPublicRequestBytes is the most that is buffered of one request before a Guard sees its size. It
	// exceeds the largest batch, so that a batch just above its limit gets the service's own error.
	maxPublicRequestBytes = 9 << 20
	// maxPublicHeaderBytes bounds the metadata of a call, which is decompressed before any authentication.
	maxPublicHeaderBytes   = 64 << 10
	publicStreamWindow     = 1 << 20
	publicKeepaliveTimeout = 10 * time.Second
)

// NewPublicServer returns the server for the public listener. Its services authenticate callers.
// limiter and inlineMethods are as in grpcserver.Options.
func NewPublicServer(credentials *pki.Credentials, limiter *connlimit.Limiter, inlineMethods ...string) *grpcserver.Server {
	return grpcserver.New(grpcserver.Options{
		Credentials: credentials.TransportCredentials(credentials.PublicServerConfig()), InlineMethods: inlineMethods,
		MaxStreams: MaxPublicStreams, MaxHeaderBytes: maxPublicHeaderBytes, MaxRequestBytes: maxPublicRequestBytes,
		StreamWindow: publicStreamWindow, ConnectionWindow: connectionWindow, Limiter: limiter,
		HandshakeTimeout: handshakeTimeout, KeepaliveTimeout: publicKeepaliveTimeout,
	})
}
