package node

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// A frame header is length[3] type[1] flags[1] stream_id[4] (RFC 9113 section 4.1).
const frameHeaderBytes = 9

const (
	// maxUnansweredFrames are read while writes are blocked. Each may queue a control frame, which no memory budget counts. It covers
	// what a client may send before it reads: 250 requests, and the upload window of 1 MiB in frames of 1 KiB.
	maxUnansweredFrames = 2048
	// maxAnswerBytes bounds the control frames that answer one frame.
	maxAnswerBytes = 32
)

// applyHeaderTimeoutToHTTP2 extends the server's ReadHeaderTimeout, which net/http applies only to HTTP/1.
//
//nolint:staticcheck // Only this deprecated interface gives access to the connection above TLS.
func applyHeaderTimeoutToHTTP2(server *http.Server) error {
	// A stream's WriteTimeout does not end a blocked write.
	protocol := &http2.Server{WriteByteTimeout: server.WriteTimeout}
	if err := http2.ConfigureServer(server, protocol); err != nil {
		return err
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, connection *tls.Conn, handler http.Handler) {
		// The handler's context has the values of the server's ConnContext.
		ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
		timed := &headerTimingConnection{Conn: connection, timeout: server.ReadHeaderTimeout, payloadBytes: len(http2.ClientPreface)}
		protocol.ServeConn(timed, &http2.ServeConnOpts{Context: ctx, Handler: handler, BaseConfig: server})
	}
	return nil
}

// headerTimingConnection follows the frames of its input, and fails a read once a header block has been incomplete for timeout.
// It also stops reading while the client does not read.
type headerTimingConnection struct {
	*tls.Conn
	timeout time.Duration

	// header has headerBytes bytes of the next frame, which follows payloadBytes more bytes of the present one.
	header                    [frameHeaderBytes]byte
	headerBytes, payloadBytes int
	// isLastFragment is set if the present frame ends a header block.
	isInBlock, isLastFragment bool
	// unansweredCount counts the frames that were read during a write, less those whose answers may have been written since.
	unansweredCount atomic.Int64
	// writeMutex is held during a write.
	writeMutex sync.Mutex
}

func (c *headerTimingConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	byteCount, err := c.Conn.Write(data)
	c.unansweredCount.Add(-min(c.unansweredCount.Load(), int64(1+byteCount/maxAnswerBytes)))
	return byteCount, err
}

func (c *headerTimingConnection) Read(buffer []byte) (int, error) {
	// Within a header block, the wait would count toward its timeout.
	if !c.isInBlock && c.unansweredCount.Load() >= maxUnansweredFrames {
		c.writeMutex.Lock()
		c.writeMutex.Unlock() //nolint:staticcheck // This only waits for the write.
	}
	byteCount, err := c.Conn.Read(buffer)
	for input := buffer[:byteCount]; len(input) > 0; {
		consumedBytes := min(c.payloadBytes, len(input))
		if c.payloadBytes -= consumedBytes; consumedBytes == 0 {
			consumedBytes = copy(c.header[c.headerBytes:], input)
			if c.headerBytes += consumedBytes; c.headerBytes == frameHeaderBytes {
				c.startFrame()
			}
		}
		if input = input[consumedBytes:]; c.isLastFragment && c.payloadBytes == 0 {
			c.isInBlock, c.isLastFragment = false, false
			_ = c.SetReadDeadline(time.Time{}) // It fails only if the connection is closed.
		}
	}
	return byteCount, err
}

func (c *headerTimingConnection) startFrame() {
	if c.writeMutex.TryLock() {
		c.writeMutex.Unlock()
	} else {
		c.unansweredCount.Add(1)
	}
	c.headerBytes, c.payloadBytes = 0, int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2])
	if kind := http2.FrameType(c.header[3]); kind != http2.FrameHeaders && kind != http2.FrameContinuation {
		return
	}
	if !c.isInBlock {
		_ = c.SetReadDeadline(time.Now().Add(c.timeout))
	}
	c.isInBlock, c.isLastFragment = true, http2.Flags(c.header[4]).Has(http2.FlagHeadersEndHeaders)
}
