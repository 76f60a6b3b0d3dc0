package transport

import (
	"math"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/tessaly/registry/internal/admission/connlimit"
	"github.com/tessaly/registry/internal/base/openfiles"
)

// LimitHandshakes bounds the file descriptors that callers without a certificate can occupy on a listener that requires
// one. At the limit the oldest unfinished handshake is closed.
func LimitHandshakes(base credentials.TransportCredentials) credentials.TransportCredentials {
	return limitingCredentials{base, connlimit.NewLimiter(openfiles.ReadShares().Handshakes, math.MaxInt64)}
}

type limitingCredentials struct {
	credentials.TransportCredentials
	limiter *connlimit.Limiter
}

func (l limitingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	// No ticket is recognized, so each connection is admitted.
	ticket, _ := l.limiter.Admit(func() { _ = raw.Close() })
	defer ticket.Release()
	return l.TransportCredentials.ServerHandshake(raw)
}

func (l limitingCredentials) Clone() credentials.TransportCredentials {
	return limitingCredentials{l.TransportCredentials.Clone(), l.limiter}
}
