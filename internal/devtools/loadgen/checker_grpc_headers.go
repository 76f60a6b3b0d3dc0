package loadgen

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http2/hpack"

	tessalyv1 "github.com/tessaly/registry/api/tessaly/v1"
	"github.com/tessaly/registry/internal/base/clock"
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
	fields := options.listHeaderFields(tessalyv1.CheckService_Check_FullMethodName)
	return &grpcHeaders{constantBlock: encodeHeaderFields(fields), constantCount: len(fields) / 2}
}

// listHeaderFields returns alternating names and values, without those of hpackPostAndHTTPS.
func (o *UnaryOptions) listHeaderFields(method string) []string {
	fields := []string{":path", method, ":authority", o.Address, "content-type", "application/grpc", "user-agent", "tessaly-bench", "te", "trailers"}
	if !o.OmitSendTime {
		fields = append(fields, tessalyv1.BootIDMetadataKey, clock.GetBootID())
	}
	if o.AdminToken != "" {
		fields = append(fields, "authorization", "Bearer "+o.AdminToken)
	}
	return fields
}

func encodeHeaderFields(fields []string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A bytes.Buffer accepts every write.
	}
	return block.Bytes()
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
