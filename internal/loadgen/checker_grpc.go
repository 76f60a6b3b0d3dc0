package loadgen

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// minGRPCConcurrency is the number of concurrent calls when there are fewer connections than that.
	minGRPCConcurrency = 1024
	// grpcWindowBytes is the receive window of a connection and of each stream.
	grpcWindowBytes = 1 << 20
	// grpcPrefixBytes precede a message: a compression flag and a length.
	grpcPrefixBytes = 5
	// The initial values of RFC 9113.
	http2WindowBytes = 65535
	http2TableBytes  = 4096
)

// OpenGRPCChecker returns a checker that makes one CheckService.Check call per check. It sends what
// grpc-go sends, but does not use grpc-go, whose client costs more than the server under test.
func OpenGRPCChecker(ctx context.Context, options UnaryOptions) (*UnaryChecker, error) {
	headers := newGRPCHeaders(options)
	return OpenUnaryChecker(ctx, PoolOptions{
		ConnectionCount: options.ConnectionCount, Concurrency: max(options.ConnectionCount, minGRPCConcurrency), BatchSize: 1,
		Dial: func(ctx context.Context) (net.Conn, Session, error) {
			socket, err := options.DialTLS(ctx, "h2")
			if err != nil {
				return nil, nil, err
			}
			session := newGRPCSession(socket, headers, options.OmitSendTime)
			defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
			if err := session.performHandshake(socket); err != nil {
				return nil, nil, errors.Join(fmt.Errorf("address=%s: %w", options.Address, err), socket.Close())
			}
			return socket, session, nil
		},
	})
}

// grpcSession is an HTTP/2 client for unary calls. Stream 1 is the handshake's call, and stream 3 is request 0.
type grpcSession struct {
	// sendWindow is the connection's. A request always fits a stream's window.
	sendWindow atomic.Int64

	// AppendRequests uses these fields. requestFramer appends to requests.
	headers       *grpcHeaders
	omitSendTime  bool
	nextStreamID  uint32
	scratch       []byte
	requests      appendWriter
	requestFramer *http2.Framer

	// ReadAnswer uses these fields. framer writes control frames to the socket.
	framer              *http2.Framer
	decoder             *hpack.Decoder
	status, message     string
	responses           []grpcResponse
	unacknowledgedBytes uint32
}

// grpcResponse is the DATA of a stream whose status has not arrived.
type grpcResponse struct {
	streamID uint32
	data     []byte
}

type appendWriter []byte

func (w *appendWriter) Write(data []byte) (int, error) {
	*w = append(*w, data...)
	return len(data), nil
}

func newGRPCSession(socket net.Conn, headers *grpcHeaders, omitSendTime bool) *grpcSession {
	s := &grpcSession{headers: headers, omitSendTime: omitSendTime, nextStreamID: 1, framer: http2.NewFramer(socket, socket)}
	s.sendWindow.Store(http2WindowBytes)
	s.framer.SetReuseFrames()
	s.requestFramer = http2.NewFramer(&s.requests, nil)
	s.decoder = hpack.NewDecoder(http2TableBytes, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			s.status = field.Value
		case "grpc-message":
			s.message = field.Value
		}
	})
	return s
}

// performHandshake ends with the check of an empty token, which tests the caller's credentials.
func (s *grpcSession) performHandshake(socket io.Writer) error {
	s.requests = appendWriter(http2.ClientPreface)
	if err := errors.Join(
		s.requestFramer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: grpcWindowBytes}),
		s.requestFramer.WriteWindowUpdate(0, grpcWindowBytes-http2WindowBytes),
	); err != nil {
		return err
	}
	frames, err := s.appendCall(s.requests, "", time.Now().Add(dialTimeout))
	if err != nil {
		return err
	}
	if _, err := socket.Write(frames); err != nil {
		return err
	}
	_, answer, err := s.ReadAnswer()
	return errors.Join(err, answer.Err)
}

func (s *grpcSession) AppendRequests(buffer []byte, checks []*Check) (_ []byte, err error) {
	for index := 0; index < len(checks) && err == nil; index++ {
		buffer, err = s.appendCall(buffer, checks[index].Token, checks[index].Deadline())
	}
	return buffer, err
}

func (s *grpcSession) appendCall(buffer []byte, token string, deadline time.Time) ([]byte, error) {
	now, streamID := time.Now(), s.nextStreamID
	request := tessalyv1.CheckRequest{Token: token}
	if !s.omitSendTime {
		request.SendTimeUnixNanos = now.UnixNano()
	}
	size := request.SizeVT()
	if window := s.sendWindow.Add(-int64(grpcPrefixBytes + size)); window < 0 || streamID > math.MaxInt32 {
		return buffer, fmt.Errorf("the connection is used up: send_window=%d, stream_id=%d", window, streamID)
	}
	s.nextStreamID, s.requests = streamID+2, buffer

	s.scratch = s.headers.appendBlock(s.scratch[:0], int(streamID/2), deadline.Sub(now))
	err := s.requestFramer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: s.scratch, EndHeaders: true})

	s.scratch = slices.Grow(s.scratch[:0], grpcPrefixBytes+size)
	message := binary.BigEndian.AppendUint32(append(s.scratch, 0), uint32(size))[:grpcPrefixBytes+size]
	_, encodeErr := request.MarshalToSizedBufferVT(message[grpcPrefixBytes:])
	err = errors.Join(err, encodeErr, s.requestFramer.WriteData(streamID, true, message))
	buffer, s.requests = s.requests, nil
	return buffer, err
}

func (s *grpcSession) ReadAnswer() (requestIndex uint64, answer Answer, err error) {
	for {
		frame, err := s.framer.ReadFrame()
		if err != nil {
			return 0, Answer{}, err
		}
		streamID := frame.Header().StreamID
		isEnded, err := s.handleFrame(frame)
		if err != nil {
			return 0, Answer{}, err
		}
		if isEnded {
			return uint64(streamID/2 - 1), s.takeAnswer(streamID), nil
		}
	}
}

// handleFrame reports whether the frame ends its stream. A GOAWAY needs no action: the server closes the
// connection after its last answer.
func (s *grpcSession) handleFrame(frame http2.Frame) (isEnded bool, err error) {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		if !frame.HeadersEnded() {
			return false, fmt.Errorf("the headers of stream_id=%d exceed one frame", frame.StreamID)
		}
		s.status, s.message = "", ""
		_, err := s.decoder.Write(frame.HeaderBlockFragment())
		return frame.StreamEnded(), errors.Join(err, s.decoder.Close())
	case *http2.DataFrame:
		response := &s.responses[s.findResponse(frame.StreamID)]
		response.data = append(response.data, frame.Data()...)
		if s.unacknowledgedBytes += frame.Length; s.unacknowledgedBytes >= grpcWindowBytes/4 {
			err, s.unacknowledgedBytes = s.framer.WriteWindowUpdate(0, s.unacknowledgedBytes), 0
		}
	case *http2.RSTStreamFrame:
		s.status, s.message = frame.ErrCode.String(), "the stream was reset"
		// NO_ERROR follows a status that was sent before the whole request had arrived.
		return frame.ErrCode != http2.ErrCodeNo, nil
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			s.sendWindow.Add(int64(frame.Increment))
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			err = s.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			err = s.framer.WritePing(true, frame.Data)
		}
	}
	return false, err
}

// findResponse returns an index into s.responses, and adds the element if it is absent.
func (s *grpcSession) findResponse(streamID uint32) int {
	if index := slices.IndexFunc(s.responses, func(response grpcResponse) bool { return response.streamID == streamID }); index >= 0 {
		return index
	}
	s.responses = append(s.responses, grpcResponse{streamID: streamID})
	return len(s.responses) - 1
}

func (s *grpcSession) takeAnswer(streamID uint32) Answer {
	index := s.findResponse(streamID)
	data := s.responses[index].data
	s.responses = slices.Delete(s.responses, index, index+1)
	if s.status != "0" {
		return Answer{Err: fmt.Errorf("grpc_status=%s: %s", s.status, s.message)}
	}
	if len(data) < grpcPrefixBytes || int(binary.BigEndian.Uint32(data[1:])) != len(data)-grpcPrefixBytes {
		return Answer{Err: fmt.Errorf("the response has %d bytes, expected one complete message", len(data))}
	}
	var response tessalyv1.CheckResponse
	if err := response.UnmarshalVTUnsafe(data[grpcPrefixBytes:]); err != nil {
		return Answer{Err: fmt.Errorf("decode the response: %w", err)}
	}
	return Answer{Result: response.Result, Reason: response.InvalidReason, Account: response.Account, Scopes: response.Scopes, Audiences: response.Audiences}
}
