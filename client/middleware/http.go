package middleware

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Handler calls next for a request with a valid token, and otherwise answers 401, 403 or, if there is no answer, 503.
// If the token is refused later, the request's context ends, its reads and writes fail, and a hijacked connection is closed.
func (a *Authorizer) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		secret := parseToken(request.Header.Values("Authorization"))
		ctx, refusal := a.checkToken(request.Context(), secret)
		if refusal != nil {
			if refusal.challenge != "" {
				response.Header().Set("WWW-Authenticate", refusal.challenge)
			}
			http.Error(response, refusal.message, refusal.httpStatus)
			return
		}
		ctx, cancel := context.WithCancelCause(ctx)
		watched := &watchedResponse{ResponseWriter: response, cancel: cancel}
		watched.stopWatch = a.watchToken(secret, watched.abort)
		defer watched.finish()
		next.ServeHTTP(watched, request.WithContext(ctx))
	})
}

// watchedResponse is a response that abort ends, whether or not the handler observes its context.
type watchedResponse struct {
	http.ResponseWriter
	cancel    context.CancelCauseFunc
	stopWatch func()
	refusal   atomic.Pointer[refusalError]
	hijacked  atomic.Pointer[watchedConnection]
}

// abort interrupts blocked reads and writes.
func (w *watchedResponse) abort(refusal *refusalError) {
	w.refusal.Store(refusal)
	defer w.cancel(refusal)
	if connection := w.hijacked.Load(); connection != nil {
		_ = connection.SetDeadline(time.Unix(1, 0)) // Closing a TLS connection can wait for the peer.
		_ = connection.Conn.Close()
		return
	}
	// If a wrapper hides the deadlines, Write still fails.
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Unix(1, 0))
	_ = controller.SetReadDeadline(time.Unix(1, 0))
}

// finish follows the handler's return. A hijacked connection is watched until it is closed.
func (w *watchedResponse) finish() {
	w.cancel(nil)
	if w.hijacked.Load() != nil {
		return
	}
	if w.stopWatch(); w.refusal.Load() != nil {
		panic(http.ErrAbortHandler) // Otherwise a truncated response could look complete.
	}
}

func (w *watchedResponse) Write(data []byte) (int, error) {
	if refusal := w.refusal.Load(); refusal != nil {
		return 0, refusal
	}
	return w.ResponseWriter.Write(data)
}

func (w *watchedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *watchedResponse) FlushError() error {
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *watchedResponse) Flush() { _ = w.FlushError() }

func (w *watchedResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	watched := &watchedConnection{Conn: connection, stopWatch: w.stopWatch}
	w.hijacked.Store(watched)
	if refusal := w.refusal.Load(); refusal != nil {
		w.abort(refusal)
	}
	return watched, buffers, nil
}

// watchedConnection is a hijacked connection, such as a WebSocket, which can outlive its handler.
type watchedConnection struct {
	net.Conn
	stopWatch func()
}

func (c *watchedConnection) Close() error {
	defer c.stopWatch()
	return c.Conn.Close()
}
