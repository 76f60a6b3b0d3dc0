// Package grpcstream makes one bidirectional gRPC call on an HTTP/2 connection of its own. Sending writes to
// the socket in the calling goroutine and never blocks, and receiving reads from it in the calling goroutine.
// grpc-go's client passes each message through two further goroutines
// (journal/check-latency.md).
package grpcstream

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/internal/base/dial"
	"github.com/tessaly/registry/internal/base/nonblocking"
)

const (
	streamID = 1
	// The protocol's initial values (RFC 9113).
	initialWindow    = 65535
	maxFrameBytes    = 16 << 10
	headerTableBytes = 4096
	// receiveWindow is the window of the stream and of the connection.
	receiveWindow  = 4 << 20
	maxHeaderBytes = 64 << 10
	// A gRPC message is preceded by is_compressed[1] size[4].
	messagePrefixBytes = 5
	// A PING follows silentPeriodsBeforePing periods of Options.KeepaliveTimeout without input.
	silentPeriodsBeforePing = 2
)

// Options describes a call. Every field but Metadata and Connect is required.
type Options struct {
	// Address is a HOST:PORT.
	Address     string
	Credentials credentials.TransportCredentials
	// Method is the full method name.
	Method   string
	Metadata map[string]string
	// MaxResponseBytes bounds one received message.
	MaxResponseBytes int
	ConnectTimeout   time.Duration
	// KeepaliveTimeout is the wait for the response to a PING.
	KeepaliveTimeout time.Duration
	// OnWritable is called by Receive, without a lock, when IsWritable has become true again.
	OnWritable func()
	// Connect opens the connection to Address. Nil selects dial.Connect.
	Connect func(ctx context.Context, address string) (net.Conn, error)
}

// Stream is one call. Any goroutine may send. One goroutine must keep calling Receive, which also answers the
// server's control frames.
type Stream struct {
	options Options
	// ctx ends with the call. Its cause is the call's result.
	ctx    context.Context
	cancel context.CancelCauseFunc
	socket *nonblocking.Socket
	secure net.Conn

	// Only Receive uses these fields.
	reader              *http2.Framer
	input               bytes.Buffer
	unacknowledgedBytes int

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// writer appends frames to output.
	writer *http2.Framer
	output bytes.Buffer
	// unsent is the part of the messages that waits for a flow-control window.
	unsent                                              bytes.Buffer
	connectionWindow, streamWindow, streamWindowSetting int
}

// Open connects and starts the call, which ends at the latest with ctx. Its errors are gRPC statuses.
func Open(ctx context.Context, options Options) (*Stream, error) {
	s := &Stream{options: options, connectionWindow: initialWindow, streamWindow: initialWindow, streamWindowSetting: initialWindow}
	if err := s.connect(ctx); err != nil {
		return nil, status.Errorf(codes.Unavailable, "connect to address=%s: %v", options.Address, err)
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.socket.EnableBacklog()
	s.reader, s.writer = http2.NewFramer(nil, s.secure), http2.NewFramer(&s.output, nil)
	s.reader.SetMaxReadFrameSize(maxFrameBytes)
	s.reader.SetReuseFrames()
	s.reader.ReadMetaHeaders, s.reader.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxHeaderBytes
	s.writeFrames(s.writeOpeningFrames)
	go s.monitorConnection()
	return s, nil
}

func (s *Stream) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.options.ConnectTimeout)
	defer cancel()
	connect := s.options.Connect
	if connect == nil {
		connect = dial.Connect
	}
	raw, err := connect(ctx, s.options.Address)
	if err != nil {
		return err
	}
	s.socket = nonblocking.NewSocket(nonblocking.NewConnection(raw))
	// A failed handshake closes the socket.
	s.secure, _, err = s.options.Credentials.ClientHandshake(ctx, s.options.Address, s.socket)
	return err
}

func (s *Stream) writeOpeningFrames() error {
	fields := []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: s.options.Method},
		{Name: ":authority", Value: s.options.Address}, {Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"},
	}
	for name, value := range s.options.Metadata {
		fields = append(fields, hpack.HeaderField{Name: name, Value: value, Sensitive: true})
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		if err := encoder.WriteField(field); err != nil {
			return err
		}
	}
	s.output.WriteString(http2.ClientPreface)
	if err := s.writer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow}); err != nil {
		return err
	}
	if err := s.writer.WriteWindowUpdate(0, receiveWindow-initialWindow); err != nil {
		return err
	}
	return s.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// monitorConnection detects a server that has gone silent, and closes the connection when the call ends.
func (s *Stream) monitorConnection() {
	defer s.secure.Close()
	ticker := time.NewTicker(s.options.KeepaliveTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		switch periodCount := s.socket.CountSilentInterval(); {
		case periodCount == silentPeriodsBeforePing:
			s.writeFrames(func() error { return s.writer.WritePing(false, [8]byte{}) })
		case periodCount > silentPeriodsBeforePing:
			s.fail(fmt.Errorf("no response to a ping within timeout=%s", s.options.KeepaliveTimeout))
		}
	}
}

// fail ends the call for a reason other than the server's status, unless it has ended.
func (s *Stream) fail(err error) {
	s.cancel(status.Errorf(codes.Unavailable, "connection to address=%s: %v", s.options.Address, err))
}

// Close ends the call, and closes the connection in the background.
func (s *Stream) Close() { s.cancel(status.Error(codes.Canceled, "the call was closed")) }
