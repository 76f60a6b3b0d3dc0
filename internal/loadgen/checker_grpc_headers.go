package loadgen

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2/hpack"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
)

const (
	// callsPerHeaderCycle calls follow one another before the constant fields are sent again. That keeps those
	// fields within the server's HPACK table, and their indexes within one byte.
	callsPerHeaderCycle = 56

	// The representations of RFC 7541.
	hpackIndexed     = 0x80
	hpackIndexing    = 0x40
	hpackHuffman     = 0x80
	hpackNewestIndex = 62
	// hpackPostAndHTTPS is ":method: POST" and ":scheme: https" from the static table.
	hpackPostAndHTTPS = "\x83\x87"
)

// grpcHeaders encodes the headers of checks without an hpack.Encoder's state per connection. As with grpc-go,
// every call adds its timeout to the server's table, so the server has the same work.
type grpcHeaders struct {
	// constantBlock adds constantCount fields to the table.
	constantBlock []byte
	constantCount int
}

func newGRPCHeaders(options UnaryOptions) *grpcHeaders {
	fields := []string{
		":path", tessalyv1.CheckService_Check_FullMethodName, ":authority", options.Address,
		"content-type", "application/grpc", "user-agent", "tessaly-bench", "te", "trailers",
	}
	if options.AdminToken != "" {
		fields = append(fields, "authorization", "Bearer "+options.AdminToken)
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A bytes.Buffer accepts every write.
	}
	return &grpcHeaders{constantBlock: block.Bytes(), constantCount: len(fields) / 2}
}

// appendBlock encodes the headers of a connection's call with the given index.
func (h *grpcHeaders) appendBlock(block []byte, callIndex int, timeout time.Duration) []byte {
	block = append(block, hpackPostAndHTTPS...)
	if timeoutCount := callIndex % callsPerHeaderCycle; timeoutCount == 0 {
		block = appendHuffmanString(append(append(block, h.constantBlock...), hpackIndexing), "grpc-timeout")
	} else {
		for age := timeoutCount + h.constantCount - 1; age >= timeoutCount; age-- {
			block = append(block, hpackIndexed|byte(hpackNewestIndex+age))
		}
		block = append(block, hpackIndexing|hpackNewestIndex)
	}
	return appendHuffmanString(block, strconv.FormatInt(max(timeout.Microseconds(), 1), 10)+"u")
}

// appendHuffmanString requires an encoded length below 127 bytes.
func appendHuffmanString(block []byte, text string) []byte {
	return hpack.AppendHuffmanString(append(block, hpackHuffman|byte(hpack.HuffmanEncodeLength(text))), text)
}
