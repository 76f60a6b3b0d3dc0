package adapter

import (
	"context"
	"net/http"
	"time"

	"github.com/tessaly/registry/internal/base/wakeup"
)

// halfCloseTimeout is how long a request continues after the end of its connection's input. A write takes no longer.
const halfCloseTimeout = 10 * time.Second

// outlastHalfClose delays the cancellation of an HTTP/1 request. net/http cancels it at the end of the input, although a caller that
// has only half-closed its connection still reads the response (RFC 9112 section 9.6).
func outlastHalfClose(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 {
			ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
			defer cancel()
			defer context.AfterFunc(request.Context(), func() {
				wakeup.Sleep(ctx, halfCloseTimeout)
				cancel()
			})()
			request = request.WithContext(ctx)
		}
		next.ServeHTTP(response, request)
	})
}
