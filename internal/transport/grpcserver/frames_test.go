package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	testpb "google.golang.org/grpc/interop/grpc_testing"
)

const (
	unaryPath  = testpb.TestService_UnaryCall_FullMethodName
	duplexPath = testpb.TestService_FullDuplexCall_FullMethodName
	// The messages of a unary call, with their prefixes.
	emptyMessage   = "\x00\x00\x00\x00\x00"
	waitingMessage = "\x00\x00\x00\x00\x08\x1a\x06\x12\x04" + waitingPayload
)

// frameClient sends any frames. A failed write shows in what it reads.
type frameClient struct {
	*http2.Framer
	socket net.Conn
}

func (s *testServer) dialFrames(t *testing.T, settings ...http2.Setting) *frameClient {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := &frameClient{Framer: http2.NewFramer(socket, socket), socket: socket}
	client.AllowIllegalWrites, client.ReadMetaHeaders = true, hpack.NewDecoder(maxTableBytes, nil)
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, errors.Join(err, client.WriteSettings(settings...)))
	return client
}

// encodeHeaders adds fields, which alternates names and values. A later field overrides an earlier one.
func encodeHeaders(path string, fields ...string) (block []byte) {
	for field := range slices.Chunk(append([]string{":method", "POST", ":path", path, "content-type", contentType}, fields...), 2) {
		block = appendField(block, field[0], field[1])
	}
	return block
}

func (c *frameClient) openStream(id uint32, path string, fields ...string) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: encodeHeaders(path, fields...), EndHeaders: true})
}

func (c *frameClient) sendCall(id uint32, data string, fields ...string) {
	c.openStream(id, unaryPath, fields...)
	_ = c.WriteData(id, true, []byte(data))
}

// readFrame skips the frames of other types.
func readFrame[Frame http2.Frame](t *testing.T, client *frameClient) Frame {
	for {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

func (c *frameClient) readStatus(t *testing.T) string {
	for {
		for _, field := range readFrame[*http2.MetaHeadersFrame](t, c).Fields {
			if field.Name == "grpc-status" {
				return field.Value
			}
		}
	}
}

func (c *frameClient) requireClosed(t *testing.T) {
	_, err := io.Copy(io.Discard, c.socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestBadCallFailsAlone(t *testing.T) {
	client := startServer(t, nil, func(options *Options) { options.MaxHeaderBytes = 1000 }).dialFrames(t)
	for index, call := range []struct {
		expectedStatus, data string
		fields               []string
	}{
		{"3", emptyMessage, []string{"content-type", "application/grpc-web"}},
		{"13", emptyMessage, []string{":method", "GET"}},
		{"13", emptyMessage, []string{"grpc-timeout", "-1S"}},
		{"12", emptyMessage, []string{"grpc-encoding", "gzip"}},
		{"13", emptyMessage, []string{"key", "a\nauthorization\nb"}},
		{"13", emptyMessage, []string{"Key", "a"}},
		{"13", emptyMessage, []string{"key-bin", "*"}},
		{"8", emptyMessage, []string{"key", strings.Repeat("x", 1000)}},
		{"4", waitingMessage, []string{"grpc-timeout", "1m"}},
		{"13", "", nil},
		{"13", waitingMessage[:8], nil},
		{"13", emptyMessage + emptyMessage, nil},
		{"13", "\x01\x00\x00\x00\x00", nil},
		{"13", "\x00\x00\x00\x00\x01\xff", nil},
		{"8", "\x00\xff\xff\xff\xff", nil},
		{"0", emptyMessage, []string{"grpc-timeout", "99999999H", "content-type", "application/grpc+proto"}},
	} {
		client.sendCall(uint32(2*index+1), call.data, call.fields...)
		require.Equal(t, call.expectedStatus, client.readStatus(t), "index=%d", index)
	}
}

func TestViolationClosesTheConnection(t *testing.T) {
	server := startServer(t, nil)
	writeBlock := func(c *frameClient, block []byte, isEnded bool) {
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block, EndHeaders: isEnded})
	}
	for name, violation := range map[string]struct {
		expected http2.ErrCode
		send     func(*frameClient)
	}{
		"even stream ID":      {http2.ErrCodeProtocol, func(c *frameClient) { c.openStream(2, unaryPath) }},
		"repeated stream ID":  {http2.ErrCodeProtocol, func(c *frameClient) { c.sendCall(1, emptyMessage); c.openStream(1, unaryPath) }},
		"data before headers": {http2.ErrCodeProtocol, func(c *frameClient) { _ = c.WriteData(1, true, nil) }},
		"large frame":         {http2.ErrCodeFrameSize, func(c *frameClient) { _ = c.WriteData(1, true, make([]byte, maxFrameBytes+1)) }},
		"window overflow":     {http2.ErrCodeFlowControl, func(c *frameClient) { _ = c.WriteWindowUpdate(0, maxWindow) }},
		"absent table entry":  {http2.ErrCodeCompression, func(c *frameClient) { writeBlock(c, []byte{indexedPattern | 70}, true) }},
		"expanding headers": {http2.ErrCodeEnhanceYourCalm, func(c *frameClient) {
			entry := appendString(appendString([]byte{indexingPattern}, "key"), strings.Repeat("x", 4000))
			writeBlock(c, append(entry, bytes.Repeat([]byte{indexedPattern | (staticTableLength + 1)}, 1000)...), true)
		}},
		"endless headers": {http2.ErrCodeEnhanceYourCalm, func(c *frameClient) {
			writeBlock(c, nil, false)
			for range 15_000 {
				_ = c.WriteContinuation(1, false, nil)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := server.dialFrames(t)
			violation.send(client)
			require.Equal(t, violation.expected, readFrame[*http2.GoAwayFrame](t, client).ErrCode)
			client.requireClosed(t)
		})
	}
}

// The handlers ignore their cancellation, so resetting a call must not admit another.
func TestCancelledCallsCountTowardMaxStreams(t *testing.T) {
	entered, release := make(chan struct{}, 3), make(chan struct{})
	defer close(release)
	client := startServer(t, func(ctx context.Context) error {
		ReleaseReader(ctx)
		entered <- struct{}{}
		<-release
		return nil
	}, func(options *Options) { options.MaxStreams = 2 }).dialFrames(t)
	for id := uint32(1); id <= 5; id += 2 {
		client.sendCall(id, emptyMessage)
		if id < 5 {
			// A call that is cancelled before it has taken its request returns at once.
			<-entered
			require.NoError(t, client.WriteRSTStream(id, http2.ErrCodeCancel))
		}
	}
	refusal := readFrame[*http2.RSTStreamFrame](t, client)
	require.Equal(t, http2.ErrCodeRefusedStream, refusal.ErrCode)
	require.EqualValues(t, 5, refusal.StreamID)
}

func TestResponseKeepsToTheWindow(t *testing.T) {
	client := startServer(t, nil).dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	client.sendCall(1, emptyMessage)
	require.Len(t, readFrame[*http2.DataFrame](t, client).Data(), 2)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}))
	require.Len(t, readFrame[*http2.DataFrame](t, client).Data(), 1)
	require.NoError(t, client.WriteWindowUpdate(1, 2))
	require.Len(t, readFrame[*http2.DataFrame](t, client).Data(), 2)
	require.Equal(t, "0", client.readStatus(t))

	// A status must not follow a part of a message.
	client.sendCall(3, emptyMessage, "grpc-timeout", "10m")
	require.Equal(t, http2.ErrCodeCancel, readFrame[*http2.RSTStreamFrame](t, client).ErrCode)
}

func TestRequestBeyondTheWindowIsReset(t *testing.T) {
	// The handler cannot send its first response, so it reads no further.
	client := startServer(t, nil).dialFrames(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.openStream(1, duplexPath)
	for range testWindow/maxFrameBytes + 1 {
		require.NoError(t, client.WriteData(1, false, make([]byte, maxFrameBytes)))
	}
	require.Equal(t, http2.ErrCodeFlowControl, readFrame[*http2.RSTStreamFrame](t, client).ErrCode)
}

func TestClientThatNeverReadsHoldsBoundedOutput(t *testing.T) {
	server := startServer(t, nil)
	client := server.dialFrames(t)
	var pings bytes.Buffer
	for range 1000 {
		require.NoError(t, http2.NewFramer(&pings, nil).WritePing(false, [8]byte{}))
	}
	var err error
	for err == nil {
		require.NoError(t, client.socket.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = client.socket.Write(pings.Bytes())
		for _, open := range server.listConnections() {
			open.mutex.Lock()
			size := open.output.size()
			open.mutex.Unlock()
			require.Less(t, size, 2*maxOutputBytes)
		}
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestSilentClientIsDisconnected(t *testing.T) {
	client := startServer(t, nil, func(options *Options) { options.KeepaliveTimeout = 100 * time.Millisecond }).dialFrames(t)
	require.Equal(t, keepalivePing, readFrame[*http2.PingFrame](t, client).Data)
	client.requireClosed(t)

	socket, err := net.Dial("tcp", startServer(t, nil, func(options *Options) { options.HandshakeTimeout = 10 * time.Millisecond }).address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	(&frameClient{socket: socket}).requireClosed(t)
}

func TestDrainServesCallsInTransit(t *testing.T) {
	server := startServer(t, nil)
	client := server.dialFrames(t)
	readFrame[*http2.SettingsFrame](t, client)
	go server.GracefulStop()
	require.EqualValues(t, maxStreamID, readFrame[*http2.GoAwayFrame](t, client).LastStreamID)
	ping := readFrame[*http2.PingFrame](t, client).Data
	client.sendCall(1, waitingMessage)
	require.NoError(t, client.WritePing(true, ping))
	require.EqualValues(t, 1, readFrame[*http2.GoAwayFrame](t, client).LastStreamID)
	client.sendCall(3, "")
	close(server.service.release)
	require.Equal(t, "0", client.readStatus(t))
	client.requireClosed(t)
}

func TestRefusedCompressionNamesTheAcceptedEncoding(t *testing.T) {
	client := startServer(t, nil).dialFrames(t)
	client.sendCall(1, emptyMessage, "grpc-encoding", "gzip")
	require.Contains(t, readFrame[*http2.MetaHeadersFrame](t, client).Fields, hpack.HeaderField{Name: "grpc-accept-encoding", Value: "identity"})
}

func TestBinaryMetadataIsSplitAtCommas(t *testing.T) {
	parser := new(requestParser)
	require.Equal(t, []string{"a", "bc", "d"}, parser.buildMetadata("key-bin\nYQ==, YmM\nkey-bin\nZA\n")["key-bin"])
	require.NoError(t, parser.refusal)
}
