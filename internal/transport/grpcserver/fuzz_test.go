package grpcserver

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

func newDecoder() *hpackDecoder { return &hpackDecoder{maxSize: maxTableBytes} }

func decodeBlock(decoder *hpackDecoder, block []byte) (fields []hpack.HeaderField, err error) {
	err = decoder.decode(block, new(bytes.Buffer), func(decoded field) error {
		fields = append(fields, hpack.HeaderField{Name: string(decoded.name), Value: string(decoded.value)})
		return nil
	})
	return fields, err
}

func TestDecoderFollowsAnEncoder(t *testing.T) {
	text := rapid.OneOf(rapid.SampledFrom([]string{"", ":path", "/", "te"}), rapid.String(), rapid.StringMatching(`(abcde){0,1000}`))
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		encoder, decoder := hpack.NewEncoder(&block), newDecoder()
		decoder.dataStart -= 100 // The positions wrap around.
		for range 30 {
			if rapid.IntRange(0, 9).Draw(t, "resize") == 0 {
				encoder.SetMaxDynamicTableSize(rapid.Uint32Range(0, maxTableBytes).Draw(t, "table_size"))
			}
			var expected []hpack.HeaderField
			for range rapid.IntRange(1, 5).Draw(t, "field_count") {
				expected = append(expected, hpack.HeaderField{Name: text.Draw(t, "name"), Value: text.Draw(t, "value")})
				require.NoError(t, encoder.WriteField(expected[len(expected)-1]))
			}
			fields, err := decodeBlock(decoder, block.Next(block.Len()))
			require.NoError(t, err)
			require.Equal(t, expected, fields)
		}
	})
}

// FuzzDecoder requires package hpack's result for every block that both accept. They differ on the position
// of a size update and on integers of ten bytes.
func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x82\x86\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff"), []byte("\x3f\x20\xbe\x40\x01a\x01b\x7e\x01c\xbe\x1f\x10\x00"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		decoder, reference := newDecoder(), hpack.NewDecoder(maxTableBytes, nil)
		for _, block := range [][]byte{first, second} {
			fields, err := decodeBlock(decoder, block)
			expected, referenceErr := reference.DecodeFull(block)
			if err != nil || referenceErr != nil {
				return
			}
			require.True(t, slices.EqualFunc(expected, fields, func(a, b hpack.HeaderField) bool { return a.Name == b.Name && a.Value == b.Value }))
		}
	})
}

// FuzzConnection requires that any input gets only well-formed frames, and leaves no handler running.
func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	client := &frameClient{Framer: http2.NewFramer(&seed, nil)}
	client.sendCall(1, emptyMessage, "key-bin", "YQ", "grpc-timeout", "1S")
	f.Add(slices.Clone(seed.Bytes()))
	client.sendCall(3, waitingMessage)
	client.openStream(5, duplexPath)
	require.NoError(f, errors.Join(
		client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}), client.WriteDataPadded(5, false, []byte(waitingMessage), []byte{0}),
		client.WriteWindowUpdate(5, 4), client.WritePing(false, drainPing), client.WriteRSTStream(3, http2.ErrCodeCancel),
		client.WriteHeaders(http2.HeadersFrameParam{StreamID: 7}), client.WriteContinuation(7, true, encodeHeaders(unaryPath))))
	f.Add(seed.Bytes())

	f.Fuzz(func(t *testing.T, input []byte) {
		server := newTestServer(new(echoService), func(options *Options) { options.MaxStreams = 3 })
		clientSide, serverSide := net.Pipe()
		server.addConnection(serverSide)
		go func() {
			const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
			_, _ = clientSide.Write(append([]byte(http2.ClientPreface+emptySettings), input...))
			// A pipe has no buffer, so the server has handled the input when it takes this byte.
			_, _ = clientSide.Write([]byte{0})
			_ = clientSide.Close()
		}()
		output, _ := io.ReadAll(clientSide)
		framer := http2.NewFramer(nil, bytes.NewReader(output))
		framer.ReadMetaHeaders = hpack.NewDecoder(maxTableBytes, nil)
		var err error
		for err == nil {
			_, err = framer.ReadFrame()
		}
		require.True(t, errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), "error=%v", err)
		require.Eventually(t, func() bool { return len(server.listConnections()) == 0 }, testTimeout, 50*time.Microsecond)
		server.Stop()
	})
}
