package grpcserver

import (
	"bytes"
	"errors"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/transport/poller"
)

// interruptedReader fails every other read.
type interruptedReader struct {
	source    *bytes.Buffer
	hasFailed bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.hasFailed = !r.hasFailed; r.hasFailed {
		return 0, poller.ErrNoInput
	}
	return iotest.OneByteReader(r.source).Read(buffer)
}

func TestFrameReaderContinuesAtAnyByteAndKeepsAHeaderBlockToItself(t *testing.T) {
	var encoded bytes.Buffer
	writer, reader := http2.NewFramer(&encoded, nil), frameReader{source: &interruptedReader{source: &encoded}}
	readFrame := func() (http2.Frame, error) {
		for {
			if frame, err := reader.readFrame(); !errors.Is(err, poller.ErrNoInput) {
				return frame, err
			}
			// Another connection takes whatever parser this one has returned.
			other := frameReader{source: bytes.NewReader([]byte("\x00\x00\x01\x00\x00\x00\x00\x00\x03x"))}
			_, err := other.readFrame()
			require.NoError(t, err)
			_, _ = other.readFrame()
		}
	}
	require.NoError(t, errors.Join(writer.WriteData(1, false, []byte("payload")),
		writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3}), writer.WriteData(1, false, nil)))
	frame, err := readFrame()
	require.NoError(t, err)
	require.Equal(t, "payload", string(frame.(*http2.DataFrame).Data()))
	_, err = readFrame()
	require.NoError(t, err)
	_, err = readFrame()
	require.Equal(t, errProtocol, err, "a CONTINUATION must follow")
}
