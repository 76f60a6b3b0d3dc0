package loadgen

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// grpcWindowBytes is the receive window of a connection and of each stream.
	grpcWindowBytes = 1 << 20
	// grpcPrefixBytes precede a message: a compression flag and a length.
	grpcPrefixBytes = 5
	// The sizes and initial values of RFC 9113.
	frameHeaderBytes = 9
	http2WindowBytes = 65535
	http2TableBytes  = 4096
)

// http2Client is the part of a gRPC client that unary calls and check streams share. One goroutine at a time may
// append frames, and one may read.
type http2Client struct {
	options *UnaryOptions
	// sendWindow is the connection's. A stream has one request in flight, which always fits its window.
	sendWindow atomic.Int64

	// framer writes control frames to the socket.
	framer  *http2.Framer
	decoder *hpack.Decoder
	// status and message are those of the stream that has ended last.
	status, message     string
	unacknowledgedBytes uint32
	// lastingStreamID, unless zero, is a stream whose window is replenished together with the connection's.
	lastingStreamID uint32
}

// dialHTTP2 opens a connection. startSession returns the frames of the check of an empty token, whose answer shows
// that the server accepts the caller's credentials.
func dialHTTP2(ctx context.Context, options *UnaryOptions, startSession func(*http2Client) (Session, []byte, error)) (net.Conn, Session, error) {
	socket, err := options.DialTLS(ctx, "h2")
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	session, frames, err := startSession(newHTTP2Client(socket, options))
	if err == nil {
		preface := bytes.NewBufferString(http2.ClientPreface)
		framer := http2.NewFramer(preface, nil)
		err = errors.Join(
			framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: grpcWindowBytes}),
			framer.WriteWindowUpdate(0, grpcWindowBytes-http2WindowBytes))
		frames = append(preface.Bytes(), frames...)
	}
	if err == nil {
		_, err = socket.Write(frames)
	}
	if err == nil {
		_, answer, readErr := session.ReadAnswer()
		err = errors.Join(readErr, answer.Err)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("address=%s: %w", options.Address, err), socket.Close())
	}
	return socket, session, nil
}

func newHTTP2Client(socket net.Conn, options *UnaryOptions) *http2Client {
	c := &http2Client{options: options, framer: http2.NewFramer(socket, socket)}
	c.sendWindow.Store(http2WindowBytes)
	c.framer.SetReuseFrames()
	c.decoder = hpack.NewDecoder(http2TableBytes, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			c.status = field.Value
		case "grpc-message":
			c.message = field.Value
		}
	})
	return c
}

// putFrameHeader fills the first frameHeaderBytes of a frame. Requests do not use an http2.Framer, whose buffer
// would be one more cache miss per connection.
func putFrameHeader(frame []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32) {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes)<<8|uint32(frameType))
	frame[4] = byte(flags)
	binary.BigEndian.PutUint32(frame[5:], streamID)
}

// appendMessageFrame appends a DATA frame with one message of size bytes, which the caller then encodes into message.
func (c *http2Client) appendMessageFrame(buffer []byte, streamID uint32, flags http2.Flags, size int) (extended, message []byte, err error) {
	if window := c.sendWindow.Add(-int64(grpcPrefixBytes + size)); window < 0 {
		return buffer, nil, fmt.Errorf("the connection is used up: send_window=%d", window)
	}
	frameSize := frameHeaderBytes + grpcPrefixBytes + size
	extended = slices.Grow(buffer, frameSize)[:len(buffer)+frameSize]
	frame := extended[len(buffer):]
	putFrameHeader(frame, http2.FrameData, flags, streamID)
	frame[frameHeaderBytes] = 0
	binary.BigEndian.PutUint32(frame[frameHeaderBytes+1:], uint32(size))
	return extended, frame[frameHeaderBytes+grpcPrefixBytes:], nil
}

// cutMessage returns the first message of a stream's DATA.
func cutMessage(data []byte) (message, rest []byte, isComplete bool) {
	if len(data) < grpcPrefixBytes {
		return nil, data, false
	}
	end := grpcPrefixBytes + int(binary.BigEndian.Uint32(data[1:]))
	if end > len(data) {
		return nil, data, false
	}
	return data[grpcPrefixBytes:end], data[end:], true
}

// readFrame handles one frame. data is valid until the next call. A GOAWAY needs no action: the server closes the
// connection after its last answer.
func (c *http2Client) readFrame() (streamID uint32, data []byte, isEnded bool, err error) {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return 0, nil, false, err
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		if !frame.HeadersEnded() {
			return 0, nil, false, fmt.Errorf("the headers of stream_id=%d exceed one frame", frame.StreamID)
		}
		c.status, c.message = "", ""
		_, err = c.decoder.Write(frame.HeaderBlockFragment())
		isEnded, err = frame.StreamEnded(), errors.Join(err, c.decoder.Close())
	case *http2.DataFrame:
		data, err = frame.Data(), c.acknowledgeBytes(frame.Length)
	case *http2.RSTStreamFrame:
		c.status, c.message = frame.ErrCode.String(), "the stream was reset"
		// NO_ERROR follows a status that was sent before the whole request had arrived.
		isEnded = frame.ErrCode != http2.ErrCodeNo
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow.Add(int64(frame.Increment))
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			err = c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			err = c.framer.WritePing(true, frame.Data)
		}
	}
	return frame.Header().StreamID, data, isEnded, err
}

func (c *http2Client) acknowledgeBytes(count uint32) error {
	if c.unacknowledgedBytes += count; c.unacknowledgedBytes < grpcWindowBytes/4 {
		return nil
	}
	count, c.unacknowledgedBytes = c.unacknowledgedBytes, 0
	err := c.framer.WriteWindowUpdate(0, count)
	if err == nil && c.lastingStreamID != 0 {
		err = c.framer.WriteWindowUpdate(c.lastingStreamID, count)
	}
	return err
}

// getStatus returns nil if the stream that has ended last succeeded.
func (c *http2Client) getStatus() error {
	if c.status == "0" {
		return nil
	}
	return fmt.Errorf("grpc_status=%s: %s", c.status, c.message)
}
