package loadgen

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

// OpenHTTPChecker returns a checker that sends one GET /v1/auth per check over HTTP/1.1, with one
// request at a time on each connection, as a reverse proxy does. options.TLS needs a client certificate.
func OpenHTTPChecker(ctx context.Context, options UnaryOptions) (*UnaryChecker, error) {
	options.TLS = options.TLS.Clone()
	options.TLS.NextProtos = []string{"http/1.1"}
	return openUnaryChecker(ctx, options.ConnectionCount, options.ConnectionCount, func(ctx context.Context) (unaryConnection, error) {
		connection := &httpConnection{options: options}
		return connection, connection.dial(ctx)
	})
}

// httpConnection owns its socket, because http.Transport reuses the most recent connection and so would
// leave most of a large pool idle.
type httpConnection struct {
	options UnaryOptions
	// socket is nil after an error, until the next check dials again.
	socket  net.Conn
	reader  *bufio.Reader
	request []byte
}

func (c *httpConnection) dial(ctx context.Context) error {
	socket, err := (&tls.Dialer{Config: c.options.TLS}).DialContext(ctx, "tcp", c.options.Address)
	if err != nil {
		return fmt.Errorf("address=%s: %w", c.options.Address, err)
	}
	c.socket, c.reader = socket, bufio.NewReader(socket)
	return nil
}

func (c *httpConnection) Close() error {
	if c.socket == nil {
		return nil
	}
	socket := c.socket
	c.socket = nil
	return socket.Close()
}

func (c *httpConnection) check(token string, deadline time.Time) Answer {
	response, err := c.sendRequest(token, deadline) //nolint:bodyclose // sendRequest closes the body.
	if err != nil || response.Close {
		_ = c.Close() // The socket is unusable either way.
	}
	switch {
	case err != nil:
		return Answer{Err: err}
	case response.StatusCode == http.StatusOK:
		return Answer{
			Result:  tessalyv1.CheckResult_CHECK_RESULT_VALID,
			Account: response.Header.Get("Tessaly-Account"),
			Scopes:  strings.Fields(response.Header.Get("Tessaly-Scopes")),
		}
	case response.StatusCode == http.StatusUnauthorized:
		return Answer{Result: tessalyv1.CheckResult_CHECK_RESULT_INVALID}
	default:
		return Answer{Err: fmt.Errorf("GET /v1/auth: status=%d, expected 200 or 401", response.StatusCode)}
	}
}

// sendRequest returns a response whose body is consumed and closed.
func (c *httpConnection) sendRequest(token string, deadline time.Time) (*http.Response, error) {
	if c.socket == nil {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		if err := c.dial(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.socket.SetDeadline(deadline); err != nil {
		return nil, err
	}
	c.request = fmt.Appendf(c.request[:0], "GET /v1/auth?trust_send_time=true HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n", c.options.Address, token)
	if !c.options.OmitSendTime {
		now := time.Now()
		c.request = fmt.Appendf(c.request, "Tessaly-Send-Time: %d.%09d\r\n", now.Unix(), now.Nanosecond())
	}
	c.request = append(c.request, "\r\n"...)
	if _, err := c.socket.Write(c.request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response, errors.Join(err, response.Body.Close())
}
