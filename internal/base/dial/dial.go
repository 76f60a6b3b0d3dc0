// Package dial opens TCP connections to host names whose records or nameservers are partly broken.
//
// net.Dialer tries the addresses of a name one after another, for at least 2 s each, and abandons a look-up with its
// context. One stale record or one silent nameserver would then outlast every attempt of a caller with a short timeout.
package dial

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

// attemptDelay separates the attempts at a name's addresses, so that a reachable one usually gets the only connection.
const attemptDelay = 20 * time.Millisecond

var sharedDialer = dialer{names: newNameCache(lookupSystemHost), connect: new(net.Dialer).DialContext}

type dialer struct {
	names   *nameCache
	connect func(ctx context.Context, network, address string) (net.Conn, error)
}

// Connect returns a connection to the first IP address of HOST:PORT that accepts one. If ctx ends during the look-up of
// the host, that continues, and a later call uses its result.
func Connect(ctx context.Context, address string) (net.Conn, error) {
	return sharedDialer.connectHost(ctx, address)
}

func (d dialer) connectHost(ctx context.Context, address string) (net.Conn, error) {
	host, port, isName := splitNamedAddress(address)
	if !isName {
		return d.connect(ctx, "tcp", address)
	}
	ipAddresses, err := d.names.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return d.connectAny(ctx, ipAddresses, port)
}

// ExtendTimeout adds the longest look-up to timeout if address has a host name. It is for a caller that may not retry.
func ExtendTimeout(address string, timeout time.Duration) time.Duration {
	if _, _, isName := splitNamedAddress(address); isName {
		return timeout + lookupTimeout
	}
	return timeout
}

func splitNamedAddress(address string) (host, port string, isName bool) {
	host, port, splitErr := net.SplitHostPort(address)
	_, parseErr := netip.ParseAddr(host)
	return host, port, splitErr == nil && host != "" && parseErr != nil
}

// connectAny starts its attempts in random order. A stale record may lead to another server, which accepts the
// connection and fails the TLS handshake, and the caller's retry must not always reach that one.
func (d dialer) connectAny(ctx context.Context, ipAddresses []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, errs := make(chan net.Conn), make(chan error, len(ipAddresses))
	runAttempt := func(ipAddress string) {
		connection, err := d.connect(ctx, "tcp", net.JoinHostPort(ipAddress, port))
		if err != nil {
			errs <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = connection.Close() // Nothing was written.
			errs <- ctx.Err()
		}
	}
	var firstErr error
	unstarted := rand.Perm(len(ipAddresses))
	for failedCount := 0; failedCount < len(ipAddresses); {
		var nextAttempt <-chan time.Time
		if len(unstarted) > 0 {
			go runAttempt(ipAddresses[unstarted[0]])
			unstarted, nextAttempt = unstarted[1:], time.After(attemptDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-errs:
			firstErr = cmp.Or(firstErr, err)
			failedCount++
		case <-nextAttempt:
		}
	}
	return nil, firstErr
}
