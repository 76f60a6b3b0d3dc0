package middleware

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// Handler calls next for a request with a valid token, and otherwise answers 401, 403 or, if there is no answer, 503.
// If the token is refused later, the request's context ends, its reads and writes fail, and a hijacked connection is closed.
func (a *Authorizer) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx, watch, refusal := a.admitRequest(request.Context(), parseToken(request.Header.Values("Authorization")))
		if refusal != nil {
			if refusal.challenge != "" {
				response.Header().Set("WWW-Authenticate", refusal.challenge)
			}
			http.Error(response, refusal.message, refusal.httpStatus)
			return
		}
		watched := &watchedResponse{ResponseWriter: response, ctx: ctx, watch: watch}
		request = request.WithContext(ctx)
		if request.MultipartForm == nil {
			defer removeMultipartFiles(request)
		}
		if request.Body != nil && request.Body != http.NoBody {
			body := newWatchedBody(request.Body, watch)
			request.Body = body
			defer func() {
				// An HTTP/1 server reuses the connection's read buffer once the handler has returned.
				if watch.getRefusal() != nil && request.ProtoMajor == 1 {
					body.waitUntilIdle()
				}
			}()
		}
		running, endRunning := context.WithCancel(context.Background())
		watched.stopWatch = a.watchToken(watch.secret, watch.checkTime, func(refusal *refusalError) {
			watch.refuse(refusal)
			// After a failed write, net/http gives a TLS connection a new deadline of 5 s to send its alert.
			watched.interruptTransfers()
			for watched.hijacked.Load() == nil && wakeup.Sleep(running, interruptionInterval) {
				watched.interruptTransfers()
			}
		})
		defer watched.finish()
		defer endRunning()
		next.ServeHTTP(watched, request)
	})
}

// removeMultipartFiles does for a copy of a request what net/http does only for the original.
func removeMultipartFiles(request *http.Request) {
	if request.MultipartForm != nil {
		_ = request.MultipartForm.RemoveAll() // net/http ignores this error too.
	}
}

const interruptionInterval = 20 * time.Millisecond

// expiredDeadline interrupts a blocked read or write.
var expiredDeadline = time.Unix(1, 0)

// watchedResponse is a response that a refusal ends, whether or not the handler observes its context.
type watchedResponse struct {
	http.ResponseWriter
	ctx       context.Context
	watch     *watch
	stopWatch func()
	hijacked  atomic.Pointer[watchedConnection]
}

func (w *watchedResponse) interruptTransfers() {
	if connection := w.hijacked.Load(); connection != nil {
		_ = connection.SetDeadline(expiredDeadline) // Closing a TLS connection can wait for the peer.
		_ = connection.Conn.Close()
		return
	}
	// If a wrapper hides the deadlines, reads and further writes still fail.
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(expiredDeadline)
	_ = controller.SetReadDeadline(expiredDeadline)
}

// finish follows the handler's return. A hijacked connection is watched until it is closed.
func (w *watchedResponse) finish() {
	w.watch.cancel(nil)
	if w.hijacked.Load() != nil {
		return
	}
	if w.stopWatch(); w.watch.getRefusal() != nil {
		panic(http.ErrAbortHandler) // Otherwise a truncated response could look complete.
	}
}

func (w *watchedResponse) Write(data []byte) (writtenCount int, err error) {
	for {
		if err := w.watch.getRefusal(); err != nil {
			return writtenCount, err
		}
		count, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+maxTransferBytes, len(data))])
		if writtenCount += count; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (w *watchedResponse) SetReadDeadline(deadline time.Time) error {
	return w.keepInterruption(http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline))
}

func (w *watchedResponse) SetWriteDeadline(deadline time.Time) error {
	return w.keepInterruption(http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline))
}

// keepInterruption follows a change of the connection that returned err, and that may have undone interruptTransfers.
func (w *watchedResponse) keepInterruption(err error) error {
	refusal := w.watch.getRefusal()
	if refusal != nil {
		w.interruptTransfers()
	}
	return cmp.Or(refusal, err)
}

func (w *watchedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// CloseNotify implements http.CloseNotifier, which some frameworks assert without a test. It also reports a refusal.
func (w *watchedResponse) CloseNotify() <-chan bool {
	closed := make(chan bool, 1)
	context.AfterFunc(w.ctx, func() { closed <- true })
	return closed
}

func (w *watchedResponse) FlushError() error {
	if err := w.watch.getRefusal(); err != nil {
		return err
	}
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
	_ = w.keepInterruption(nil) // After a refusal the handler gets a closed connection.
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
