package httpserver

import (
	"bytes"
	"cmp"
	"net/http"
	"net/textproto"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessaly/registry/internal/transport/poller"
)

// Response is the http.ResponseWriter of a request that the poller serves. It is sent when the handler has returned, and Finish has
// followed any call of Defer. Its status must be one that allows a body.
//
// The handler and its tasks run on a goroutine that other connections need, so they must call ReleaseRunner before they wait.
// The request's body can be read until the handler returns, and its context never ends. Once the response has been sent,
// only the request's strings and context stay valid.
type Response struct {
	socket *poller.Connection
	header http.Header
	// headerLines has the fields of AddHeader.
	headerLines []byte
	statusCode  int
	body        []byte
	isDeferred  bool
	// tasks holds the posted task.
	tasks       chan func()
	requestBody requestBody
}

// responsePool keeps the memory of the few requests in progress in the processor's cache, which that of every connection would exceed.
var responsePool = sync.Pool{New: func() any { return &Response{header: http.Header{}, tasks: make(chan func(), 1)} }}

// Header implements http.ResponseWriter.
func (r *Response) Header() http.Header { return r.header }

// AddHeader sends a field without the map of Header, and does not retain value. name must be a valid field name that the server
// does not set itself. As in net/http, a line end in value becomes a space.
func (r *Response) AddHeader(name string, value []byte) {
	r.headerLines = append(append(r.headerLines, name...), ": "...)
	start := len(r.headerLines)
	r.headerLines = append(r.headerLines, textproto.TrimBytes(value)...)
	for index, character := range r.headerLines[start:] {
		if character == '\r' || character == '\n' {
			r.headerLines[start+index] = ' '
		}
	}
	r.headerLines = append(r.headerLines, "\r\n"...)
}

// WriteHeader implements http.ResponseWriter.
func (r *Response) WriteHeader(statusCode int) { r.statusCode = cmp.Or(r.statusCode, statusCode) }

// Write implements http.ResponseWriter.
func (r *Response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.body = append(r.body, data...)
	return len(data), nil
}

// Defer lets the handler return before it has written the response.
func (r *Response) Defer() { r.isDeferred = true }

// Finish is called by the handler or by a posted task, once it has written a deferred response.
func (r *Response) Finish() { r.isDeferred = false }

// Post runs task later in the place of the handler of a deferred response. Any goroutine may call it, but not again before that task has
// started. It never blocks.
func (r *Response) Post(task func()) {
	// r may serve another request once task has run.
	socket := r.socket
	r.tasks <- task
	socket.Post(readerResumer{}, nil)
}

// readerResumer has nothing to do, because the reader looks for a task whenever it resumes.
type readerResumer struct{}

// RunTask implements poller.TaskOwner.
func (readerResumer) RunTask(func(), bool) (isStillReader bool) { return true }

// ReleaseRunner must precede any wait of the handler. It has no effect on a response of net/http.
func ReleaseRunner(response http.ResponseWriter) {
	if inline, isInline := response.(*Response); isInline {
		inline.socket.ReleaseRunner()
	}
}

// encode writes the response as net/http would.
func (r *Response) encode(output *bytes.Buffer, now time.Time) {
	statusCode := cmp.Or(r.statusCode, http.StatusOK)
	if _, hasType := r.header["Content-Type"]; !hasType && len(r.body) > 0 && r.header["Transfer-Encoding"] == nil {
		r.header.Set("Content-Type", http.DetectContentType(r.body))
	}
	// The length is known, whatever framing the handler has asked for.
	delete(r.header, "Content-Length")
	delete(r.header, "Transfer-Encoding")
	line := strconv.AppendInt(append(output.AvailableBuffer(), "HTTP/1.1 "...), int64(statusCode), 10)
	line = append(append(append(line, ' '), http.StatusText(statusCode)...), "\r\nDate: "...)
	line = strconv.AppendInt(append(append(line, formatDate(now)...), "\r\nContent-Length: "...), int64(len(r.body)), 10)
	output.Write(append(line, "\r\n"...))
	if len(r.header) > 0 {
		_ = r.header.Write(output) // A buffer accepts everything.
	}
	output.Write(r.headerLines)
	output.WriteString("\r\n")
	output.Write(r.body)
}

func (r *Response) release() {
	clear(r.header)
	if r.socket, r.statusCode, r.headerLines, r.body = nil, 0, r.headerLines[:0], r.body[:0]; max(cap(r.headerLines), cap(r.body)) <= maxBodyBytes {
		responsePool.Put(r)
	}
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

func formatDate(now time.Time) string {
	date := lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{unixSeconds: now.Unix(), text: now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}
