package adapter

import (
	"bufio"
	"bytes"
	"github.com/tessaly/registry/internal/x"
	"net/http"
	"strconv"
)

type xw struct {
	h    http.Header
	code int
	body []byte
}

func (w *xw) Header() http.Header         { return w.h }
func (w *xw) WriteHeader(c int)           { w.code = c }
func (w *xw) Write(d []byte) (int, error) { w.body = append(w.body, d...); return len(d), nil }
func xwrap(next http.Handler) http.Handler {
	if x.Int("XHIJACK", 0) == 0 {
		return next
	}
	return http.HandlerFunc(func(response http.ResponseWriter, first *http.Request) {
		if first.URL.Path != subrequestPath {
			next.ServeHTTP(response, first)
			return
		}
		c, _, err := http.NewResponseController(response).Hijack()
		if err != nil {
			return
		}
		defer c.Close()
		in := bufio.NewReader(c)
		w := &xw{h: http.Header{}}
		var out bytes.Buffer
		for r := first; ; {
			next.ServeHTTP(w, r)
			out.WriteString("HTTP/1.1 " + strconv.Itoa(w.code) + " X\r\nContent-Length: " + strconv.Itoa(len(w.body)) + "\r\n")
			w.h.Write(&out)
			out.WriteString("\r\n")
			out.Write(w.body)
			c.Write(out.Bytes())
			out.Reset()
			clear(w.h)
			w.body = w.body[:0]
			if r, err = http.ReadRequest(in); err != nil {
				return
			}
			r = r.WithContext(first.Context())
			r.TLS = first.TLS
		}
	})
}
