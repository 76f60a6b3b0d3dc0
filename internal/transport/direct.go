package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/base/nonblocking"
	"github.com/tessaly/registry/internal/transport/codec"
	"github.com/tessaly/registry/internal/transport/poller"
)

// DirectStream is a call option for a long-lived bidirectional stream on a Connection. The call gets a
// TLS connection of its own without HTTP/2, on which Send and Recv perform their I/O in the calling
// goroutine. That saves two goroutine hand-offs per message. Other gRPC connections ignore the option.
//
// Authorization and status errors are those of any call. Metadata and deadlines are not transmitted.
// Both ends must keep calling Recv: an end that has read nothing for three seconds fails the stream.
var DirectStream grpc.CallOption = directStreamOption{}

type directStreamOption struct{ grpc.EmptyCallOption }

// IsWritable reports whether the next Send on a stream will return without waiting for the peer. It is
// false for an HTTP/2 stream, whose context must not derive from that of a direct stream.
func IsWritable(streamContext context.Context) bool {
	stream := findDirectStream(streamContext)
	return stream != nil && stream.socket.IsDrained()
}

// findDirectStream returns nil for the context of another kind of stream.
func findDirectStream(streamContext context.Context) *directStream {
	stream, _ := streamContext.Value(directStreamKey{}).(*directStream)
	return stream
}

type directStreamKey struct{}

const (
	// directProtocol starts the ALPN name of a direct stream, and has the version of its framing.
	directProtocol = "tessaly-direct/1"
	// A frame is payload_size[4] kind[1] payload, little-endian.
	frameHeaderSize = 5
)

type frameKind uint8

const (
	// frameOpen is the client's first frame. It holds the wire version, a space and the full method name.
	frameOpen frameKind = iota + 1
	// frameMessage holds one protobuf message.
	frameMessage
	// frameEnd follows an end's last message. It holds a google.rpc.Status, which is empty from the client.
	frameEnd
	// frameProbe is sent after a probeInterval without another frame. It is empty unless it offers a shared link.
	frameProbe
	// frameSharedCount holds the number of messages that the stream has sent on a shared link, all of which precede its
	// next frame. It is sent only after an offer.
	frameSharedCount
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// directStream is what the two ends of a direct stream have in common.
type directStream struct {
	// ctx ends with the stream. Its cause is a status error, or that of a parent context.
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket *nonblocking.Socket
	// connection is the TLS connection on socket.
	connection net.Conn
	// input reads from connection.
	input io.Reader

	sendMutex sync.Mutex
	// hasSent is cleared once per probeInterval.
	hasSent bool
	shared  sharedSender

	receiveMutex sync.Mutex
	header       [frameHeaderSize]byte
	// receiveErr is the result of every receive after the first that failed.
	receiveErr    error
	receivedCount uint64
	// inbox is set by ReceiveAll.
	inbox *inbox
}

func newDirectStream(ctx context.Context, socket *nonblocking.Socket, connection net.Conn) *directStream {
	s := &directStream{socket: socket, connection: connection}
	s.ctx, s.cancel = context.WithCancelCause(context.WithValue(ctx, directStreamKey{}, s))
	s.input = s.getPolledConnection().WrapReader(connection)
	socket.EnableBacklog()
	return s
}

// Context implements grpc.ClientStream and grpc.ServerStream.
func (s *directStream) Context() context.Context { return s.ctx }

// fail ends the stream unless it has ended, and returns the reason of its end as a status error.
func (s *directStream) fail(err error) error {
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Errorf(codes.Unavailable, "direct stream with %s: %v", s.socket.RemoteAddr(), err)
	}
	s.cancel(err)
	return s.getEndReason()
}

func (s *directStream) getEndReason() error {
	cause := context.Cause(s.ctx)
	if _, isStatus := status.FromError(cause); isStatus {
		return cause
	}
	return status.FromContextError(s.ctx.Err()).Err()
}

// monitorPeer exchanges probes until the stream ends or has read nothing for silenceTimeout, and then closes the connection.
func (s *directStream) monitorPeer(silenceTimeout time.Duration) {
	ticker := clock.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			_ = s.connection.Close() // The backlog takes the TLS alert, so this does not block.
			return
		case <-ticker.C:
			ticker.Advance()
		}
		if time.Duration(s.socket.CountSilentInterval())*probeInterval >= silenceTimeout {
			_ = s.fail(fmt.Errorf("nothing received for %s", silenceTimeout))
		} else {
			s.sendProbe()
			s.attachLink()
		}
	}
}

// sendProbe never waits: a blocked sender or a backlog means that data is on its way.
func (s *directStream) sendProbe() {
	if !s.sendMutex.TryLock() {
		return
	}
	defer s.sendMutex.Unlock()
	if !s.hasSent && s.socket.IsDrained() {
		_ = s.writeFrame(frameProbe, make([]byte, frameHeaderSize)) // An error has ended the stream.
	}
	s.hasSent = false
}

// encodeFrame replaces the contents of buffer with frameHeaderSize unused bytes and the message.
func encodeFrame(buffer *[]byte, message any) error {
	frame, err := codec.AppendMessage(slices.Grow((*buffer)[:0], frameHeaderSize)[:frameHeaderSize], message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode message: %v", err)
	}
	if size := len(frame) - frameHeaderSize; size > MaxMessageSize {
		return status.Errorf(codes.ResourceExhausted, "message_size=%d, expected at most %d", size, MaxMessageSize)
	}
	*buffer = frame
	return nil
}

func (s *directStream) sendMessage(kind frameKind, message any) error {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	if err := encodeFrame(buffer, message); err != nil {
		return s.fail(err)
	}
	if kind == frameMessage && s.trySendShared((*buffer)[frameHeaderSize:], time.Duration(s.shared.nextDelay.Swap(0))) {
		return nil
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if err := s.orderOwnFrame(); err != nil {
		return err
	}
	return s.writeFrame(kind, *buffer)
}

// sendFrame is writeFrame for a caller without s.sendMutex.
func (s *directStream) sendFrame(kind frameKind, frame []byte) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.writeFrame(kind, frame)
}

// writeFrame requires s.sendMutex. The payload follows frameHeaderSize unused bytes of frame.
func (s *directStream) writeFrame(kind frameKind, frame []byte) error {
	if s.ctx.Err() != nil {
		return s.getEndReason()
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	frame[frameHeaderSize-1], s.hasSent = byte(kind), true
	if !s.socket.IsDrained() {
		s.getPolledConnection().ReleaseRunner()
	}
	s.socket.Cork()
	_, err := s.connection.Write(frame)
	if err = errors.Join(err, s.socket.Uncork()); err != nil {
		return s.fail(err)
	}
	return nil
}

// readFrame skips probes. It stores the payload in buffer.
func (s *directStream) readFrame(buffer *[]byte) (frameKind, error) {
	for {
		s.getPolledConnection().BeginMessage()
		if _, err := io.ReadFull(s.input, s.header[:]); errors.Is(err, poller.ErrNoInput) {
			return 0, err
		} else if err != nil {
			return 0, s.fail(err)
		}
		size, kind := int64(binary.LittleEndian.Uint32(s.header[:])), frameKind(s.header[frameHeaderSize-1])
		if size > MaxMessageSize {
			return 0, s.fail(status.Errorf(codes.ResourceExhausted, "message_size=%d, expected at most %d", size, MaxMessageSize))
		}
		*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
		if _, err := io.ReadFull(s.input, *buffer); err != nil {
			return 0, s.fail(err)
		}
		if kind != frameProbe {
			return kind, nil
		}
		s.acceptOffer(*buffer)
	}
}

// receiveMessage decodes the next message. At the peer's last frame it returns the result of handleEnd.
func (s *directStream) receiveMessage(message any, handleEnd func(payload []byte) error) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if s.receiveErr != nil {
		return s.receiveErr
	}
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	kind, err := s.readFrame(buffer)
	if err == nil && kind == frameSharedCount && len(*buffer) == 8 && s.inbox != nil {
		if err = s.inbox.waitForRecords(binary.LittleEndian.Uint64(*buffer)); err == nil {
			kind, err = s.readFrame(buffer)
		}
	}
	switch {
	case errors.Is(err, poller.ErrNoInput):
		return err
	case err != nil:
	case kind == frameEnd:
		err = handleEnd(*buffer)
	case kind != frameMessage:
		err = s.fail(status.Errorf(codes.Internal, "frame_kind=%d, expected %d or %d", kind, frameMessage, frameEnd))
	default:
		s.receivedCount++
		if err = codec.DecodeMessage(*buffer, message); err != nil {
			err = s.fail(status.Errorf(codes.Internal, "decode message: %v", err))
		}
	}
	s.receiveErr = err
	return err
}
