package httpserver

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxBodyBytes bounds the work for one request on a runner.
	maxBodyBytes = 4 << 10
	// readBytes is the size of one read, and so of the longest header that the poller serves. It is below any sensible MaxHeaderBytes.
	readBytes = 8 << 10
	// maxLineEndBytes may follow the body of a POST (RFC 9112 section 2.2). The value is that of net/http.
	maxLineEndBytes = 4
	// maxReusedFieldCount bounds the size of a pooled request's map.
	maxReusedFieldCount = 64
	lineEnd             = "\r\n"
)

// isPlainRequest reports whether net/http would pass request to its handler unchanged, send the whole response, and then
// keep the connection open.
func isPlainRequest(request *http.Request) bool {
	if request.Proto != "HTTP/1.1" || request.Close || request.Method == http.MethodHead || request.Method == http.MethodConnect ||
		request.ContentLength < 0 || request.ContentLength > maxBodyBytes ||
		request.RequestURI[0] != '/' || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return false
	}
	_, hasExpectation := request.Header["Expect"]
	return !hasExpectation
}

// workspace is the memory that a connection needs only while it runs.
type workspace struct {
	input  [readBytes]byte
	output bytes.Buffer
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// requestParser parses requests into the same memory. Only their strings stay valid.
type requestParser struct {
	request http.Request
	header  http.Header
	// values backs the lists of header.
	values []string
	// location is the URL of request. It is a copy of parsedTarget, which most requests repeat.
	location, parsedTarget url.URL
	target                 string
}

var parserPool = sync.Pool{New: func() any { return new(requestParser) }}

// parse returns what http.ReadRequest would, without a body. It returns nil unless input starts with a whole header in the
// strict form of RFC 9112 whose only framing is one Content-Length. So it decides no case on which parsers differ.
func (p *requestParser) parse(input []byte) (request *http.Request, headerBytes int) {
	end := bytes.Index(input[:min(len(input), readBytes)], []byte(lineEnd+lineEnd))
	if end < 0 {
		return nil, 0
	}
	line, fields, _ := strings.Cut(string(input[:end]), lineEnd)
	method, line, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(line, " ")
	if protocol != "HTTP/1.1" || !httpguts.ValidHeaderFieldName(method) || !p.parseTarget(target) {
		return nil, 0
	}
	if clear(p.header); p.header == nil || len(p.values) > maxReusedFieldCount {
		p.header, p.values = http.Header{}, nil
	}
	p.values, p.request = p.values[:0], http.Request{
		Method: method, RequestURI: target, URL: &p.location, Proto: protocol, ProtoMajor: 1, ProtoMinor: 1, Header: p.header,
	}
	for fields != "" {
		if line, fields, _ = strings.Cut(fields, lineEnd); !p.addField(line) {
			return nil, 0
		}
	}
	if pragma := p.header["Pragma"]; len(pragma) > 0 && pragma[0] == "no-cache" && p.header["Cache-Control"] == nil {
		p.header["Cache-Control"] = []string{"no-cache"}
	}
	return &p.request, end + len(lineEnd+lineEnd)
}

func (p *requestParser) parseTarget(target string) (isValid bool) {
	if !strings.HasPrefix(target, "/") {
		return false
	}
	if target != p.target {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return false
		}
		p.target, p.parsedTarget = target, *parsed
	}
	p.location = p.parsedTarget
	return true
}

func (p *requestParser) addField(line string) (isValid bool) {
	name, value, hasColon := strings.Cut(line, ":")
	if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value)
	earlier := p.header[name]
	switch name {
	case "Transfer-Encoding":
		return false
	case "Host":
		isFirst := p.request.Host == ""
		p.request.Host = value
		return isFirst && value != ""
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if p.request.ContentLength = int64(length); err != nil || earlier != nil {
			return false
		}
	case "Connection":
		p.request.Close = p.request.Close || httpguts.HeaderValuesContainsToken([]string{value}, "close")
	}
	if p.values = append(p.values, value); earlier == nil {
		p.header[name] = p.values[len(p.values)-1 : len(p.values) : len(p.values)]
	} else {
		p.header[name] = append(earlier, value)
	}
	return true
}

// requestBody is a body that has been received.
type requestBody struct{ bytes.Reader }

func (*requestBody) Close() error { return nil }
