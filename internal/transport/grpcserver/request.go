package grpcserver

import (
	"bytes"
	"context"
	"encoding/base64"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// binarySuffix ends the metadata keys whose values are Base64.
	binarySuffix = "-bin"
	// Headers above Options.MaxHeaderBytes fail their call. Above this multiple, they close the connection.
	headerLimitTolerance = 2
	// stringHeaderBytes is the memory of an empty metadata value, which takes one comma to send.
	stringHeaderBytes = 16
)

// request is what a call's headers say.
type request struct {
	method *method
	origin *origin
	// deadline is zero if the call has none.
	deadline time.Time
	// refusal, if not nil, is the call's status, and httpStatus that of its response.
	refusal    error
	httpStatus int
	// metadataBytes is the size of the metadata, unless the previous call had the same.
	metadataBytes int
}

func (r *request) refuse(httpStatus int, code codes.Code, format string, args ...any) {
	if r.refusal == nil {
		r.httpStatus, r.refusal = httpStatus, status.Errorf(code, format, args...)
	}
}

// origin is a peer and its metadata. Most calls repeat the previous call's metadata, and so share it.
type origin struct {
	context context.Context
	// derived holds the result of GetDerivedValue.
	derived atomic.Value
}

// GetDerivedValue returns the result of derive, which may depend only on the peer and the metadata in ctx, and must
// be safe for concurrent use. If ctx is exactly a handler's context, the calls that repeat its metadata on its
// connection share the result. All callers must use the same Value.
func GetDerivedValue[Value any](ctx context.Context, derive func() *Value) *Value {
	call, isCall := ctx.(*callContext)
	if !isCall {
		return derive()
	}
	value, found := call.origin.derived.Load().(*Value)
	if !found {
		value = derive()
		call.origin.derived.Store(value)
	}
	return value
}

// headerReader is the state that a connection keeps between header blocks.
type headerReader struct {
	decoder     hpackDecoder
	peerContext context.Context
	// lastOrigin has the metadata of metadataLines.
	lastOrigin    *origin
	metadataLines string
}

func (h *headerReader) initialize(peerContext context.Context) {
	h.decoder.maxSize, h.peerContext, h.lastOrigin = maxTableBytes, peerContext, &origin{context: peerContext}
}

// requestParser collects the fields of one header block.
type requestParser struct {
	request
	server                 *Server
	byteCount              int
	isPost, hasContentType bool
	// metadataLines has a line with the key and a line with the value for each field of metadata.
	metadataLines []byte
	scratch       bytes.Buffer
}

var parserPool = sync.Pool{New: func() any { return new(requestParser) }}

// parse returns an error only for a violation that closes the connection.
func (h *headerReader) parse(block []byte, server *Server) (request, error) {
	parser := parserPool.Get().(*requestParser)
	defer parserPool.Put(parser)
	*parser = requestParser{server: server, metadataLines: parser.metadataLines[:0], scratch: parser.scratch}
	if err := h.decoder.decode(block, &parser.scratch, parser.addField); err != nil {
		return request{}, err
	}
	switch {
	case !parser.hasContentType:
		parser.refuse(http.StatusUnsupportedMediaType, codes.InvalidArgument, "content-type must be %s", contentType)
	case !parser.isPost:
		parser.refuse(http.StatusMethodNotAllowed, codes.Internal, ":method must be POST")
	case parser.method == nil:
		parser.refuse(http.StatusOK, codes.Unimplemented, "the server has no method with this :path")
	case parser.refusal == nil && string(parser.metadataLines) != h.metadataLines:
		lines := string(parser.metadataLines)
		parser.metadataBytes = parser.byteCount
		if values := parser.buildMetadata(lines); parser.refusal == nil {
			h.metadataLines, h.lastOrigin = lines, &origin{context: metadata.NewIncomingContext(h.peerContext, values)}
		}
	}
	parser.origin = h.lastOrigin
	return parser.request, nil
}

func (p *requestParser) addField(header field) error {
	limit := p.server.options.MaxHeaderBytes
	if p.byteCount += header.size(); p.byteCount > headerLimitTolerance*limit {
		return errHeadersTooLong
	} else if p.byteCount > limit {
		p.refuse(http.StatusRequestHeaderFieldsTooLarge, codes.ResourceExhausted, "the headers have more than %d bytes", limit)
		return nil
	}
	switch string(header.name) {
	case ":method":
		p.isPost = string(header.value) == http.MethodPost
	case ":path":
		p.method = p.server.methods[string(header.value)]
	case "content-type":
		subtype, found := bytes.CutPrefix(header.value, []byte(contentType))
		p.hasContentType = found && (len(subtype) == 0 || subtype[0] == '+' || subtype[0] == ';')
	case "grpc-timeout":
		if timeout, isValid := parseTimeout(header.value); isValid {
			p.deadline = time.Now().Add(timeout)
		} else {
			p.refuse(http.StatusBadRequest, codes.Internal, "grpc-timeout=%.20q, expected up to 8 digits and a unit", header.value)
		}
	case "grpc-encoding":
		if string(header.value) != "identity" {
			p.refuse(http.StatusOK, codes.Unimplemented, "grpc-encoding=%.20q, expected identity", header.value)
		}
	case ":scheme", ":authority", "te", "user-agent", "grpc-accept-encoding":
	default:
		if bytes.IndexByte(header.name, '\n') >= 0 || bytes.IndexByte(header.value, '\n') >= 0 {
			p.refuse(http.StatusBadRequest, codes.Internal, "header=%.40q contains a line feed", header.name)
		}
		p.metadataLines = append(append(append(append(p.metadataLines, header.name...), '\n'), header.value...), '\n')
	}
	return nil
}

// buildMetadata refuses the request if a field is malformed. The refusal omits the value, which may be a secret.
func (p *requestParser) buildMetadata(lines string) metadata.MD {
	values := metadata.MD{}
	for lines != "" {
		var key, value string
		key, lines, _ = strings.Cut(lines, "\n")
		value, lines, _ = strings.Cut(lines, "\n")
		isValid := httpguts.ValidHeaderFieldName(key) && key == strings.ToLower(key) && httpguts.ValidHeaderFieldValue(value)
		if strings.HasSuffix(key, binarySuffix) {
			// A proxy may join the values of one key with commas.
			for encoded := range strings.SplitSeq(value, ",") {
				decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.Trim(encoded, " \t"), "="))
				values[key], isValid = append(values[key], string(decoded)), isValid && err == nil
				p.metadataBytes += stringHeaderBytes
			}
		} else {
			values[key] = append(values[key], value)
		}
		if !isValid {
			p.refuse(http.StatusBadRequest, codes.Internal, "header=%.40q is malformed", key)
		}
	}
	return values
}

var timeoutUnits = [...]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond, math.MaxUint8: 0,
}

// parseTimeout lowers a timeout that exceeds the range of time.Duration.
func parseTimeout(text []byte) (timeout time.Duration, isValid bool) {
	const maxDigits = 8
	if len(text) < 2 || len(text) > maxDigits+1 {
		return 0, false
	}
	count, err := strconv.ParseUint(string(text[:len(text)-1]), 10, 32)
	unit := timeoutUnits[text[len(text)-1]]
	if err != nil || unit == 0 {
		return 0, false
	}
	return time.Duration(min(count, uint64(math.MaxInt64/unit))) * unit, true
}
