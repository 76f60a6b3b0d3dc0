package loadgen

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
)

// httpBufferBytes holds a typical response. It is small because there may be 10,000 connections.
const httpBufferBytes = 512

// OpenHTTPChecker returns a checker that sends one GET /v1/auth per check over HTTP/1.1, with one
// request at a time on each connection, as a reverse proxy does. options.TLS needs a client certificate;
// if it is nil, options.Address is the path of an agent's Unix socket.
// It does not use http.Transport, which reuses the most recent connection and so leaves most of a pool idle.
func OpenHTTPChecker(ctx context.Context, options UnaryOptions) (Pool, error) {
	return OpenPool(ctx, PoolOptions{
		ConnectionCount: options.ConnectionCount, Concurrency: options.ConnectionCount, BatchSize: 1, CheckRate: options.CheckRate,
		Dial: func(ctx context.Context, _ int) (net.Conn, Session, error) { return dialHTTP(ctx, &options) },
	})
}

func dialHTTP(ctx context.Context, options *UnaryOptions) (socket net.Conn, _ Session, err error) {
	if options.TLS != nil {
		socket, err = options.DialTLS(ctx, "http/1.1")
	} else if socket, err = new(net.Dialer).DialContext(ctx, "unix", options.Address); err == nil {
		socket, err = newLoopSocket(ctx, socket, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	return socket, &httpSession{options: options, reader: bufio.NewReaderSize(socket, httpBufferBytes)}, nil
}

type httpSession struct {
	options     *UnaryOptions
	reader      *bufio.Reader
	answerCount uint64
}

func (s *httpSession) AppendRequests(buffer []byte, checks []*Check) ([]byte, error) {
	for _, check := range checks {
		buffer = fmt.Appendf(buffer, "GET /v1/auth?trust_send_time=true HTTP/1.1\r\nHost: tessaly\r\nAuthorization: Bearer %s\r\n", check.Token)
		if check.Scope != "" {
			buffer = fmt.Appendf(buffer, "Tessaly-Required-Scope: %s\r\n", check.Scope)
		}
		if !s.options.OmitSendTime {
			now := time.Now()
			buffer = fmt.Appendf(buffer, "Tessaly-Send-Time: %d.%09d\r\nTessaly-Boot-Id: %s\r\n", now.Unix(), now.Nanosecond(), clock.GetBootID())
		}
		buffer = append(buffer, "\r\n"...)
	}
	return buffer, nil
}

func (s *httpSession) ReadAnswer() (requestIndex uint64, answer Answer, err error) {
	response, err := http.ReadResponse(s.reader, nil)
	if err != nil {
		return 0, answer, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_VALID
		answer.Account, answer.Scopes = response.Header.Get("Tessaly-Account"), strings.Fields(response.Header.Get("Tessaly-Scopes"))
		answer.Audiences = strings.Fields(response.Header.Get("Tessaly-Audiences"))
		// The response has no such field.
		answer.IsRequirementMet = true
	case http.StatusForbidden:
		answer.Result, answer.Reason = tessalyv1.CheckResult_CHECK_RESULT_INVALID, tessalyv1.InvalidReason_INVALID_REASON_INSUFFICIENT_SCOPE
		if !strings.Contains(response.Header.Get("WWW-Authenticate"), "insufficient_scope") {
			answer = Answer{Err: errors.New("GET /v1/auth: status=403 without insufficient_scope")}
		}
	case http.StatusUnauthorized:
		answer.Result = tessalyv1.CheckResult_CHECK_RESULT_INVALID
	default:
		answer.Err = fmt.Errorf("GET /v1/auth: status=%d, expected 200, 401 or 403", response.StatusCode)
	}
	s.answerCount++
	return s.answerCount - 1, answer, errors.Join(err, response.Body.Close())
}
