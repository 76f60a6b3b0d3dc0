package setup

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	listingRootElement = "ListVersionsResult"
	// maxListingPrologSize bounds the bytes up to the end of a listing's first tag.
	maxListingPrologSize = 64 << 10
)

// s3Transport adds the checks of hosts and bodies that minio-go lacks.
type s3Transport struct {
	base http.RoundTripper
	// hostnames are the only hosts that a request may go to.
	hostnames []string
	// readTimeout bounds each read of a response's body, and the time between two reads of a request's. So a slow
	// transfer that makes progress never fails.
	readTimeout time.Duration
}

// RoundTrip implements http.RoundTripper.
func (t *s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if hostname := request.URL.Hostname(); !slices.ContainsFunc(t.hostnames, func(expected string) bool { return strings.EqualFold(hostname, expected) }) {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("the S3 client selected host=%s, expected the host of storage.s3.endpoint; use a bucket without a dot in its name", hostname)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	response, err := t.sendRequest(request.WithContext(ctx), cancel)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	body := &timeoutBody{reader: response.Body, closer: response.Body, timeout: t.readTimeout, cancel: cancel}
	response.Body = body
	if response.StatusCode == http.StatusOK && request.URL.Query().Has("versions") {
		var consumed bytes.Buffer
		if err := checkListingRoot(io.TeeReader(io.LimitReader(body, maxListingPrologSize), &consumed)); err != nil {
			return nil, errors.Join(err, body.Close())
		}
		body.reader = io.MultiReader(&consumed, body.reader)
	}
	return response, nil
}

// sendRequest cancels request, which it may modify, if its upload stalls. The base transport's own timeout starts only
// when the whole request is written.
func (t *s3Transport) sendRequest(request *http.Request, cancel context.CancelCauseFunc) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		timer := time.AfterFunc(t.readTimeout, func() { cancel(fmt.Errorf("the upload made no progress for timeout=%s", t.readTimeout)) })
		defer timer.Stop()
		request.Body = progressBody{ReadCloser: request.Body, recordProgress: func() { timer.Reset(t.readTimeout) }}
	}
	return t.base.RoundTrip(request)
}

// progressBody reports each Read, which the transport calls only once it has written the previous bytes.
type progressBody struct {
	io.ReadCloser
	recordProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	b.recordProgress()
	return b.ReadCloser.Read(buffer)
}

// checkListingRoot rejects any other XML document, which minio-go would decode as an empty listing.
func checkListingRoot(body io.Reader) error {
	for decoder := xml.NewDecoder(body); ; {
		token, err := decoder.Token()
		if err != nil {
			return fmt.Errorf("read listing: %w", err)
		}
		if root, isStart := token.(xml.StartElement); isStart {
			if root.Name.Local != listingRootElement {
				return fmt.Errorf("read listing: root_element=%q, expected %s", root.Name.Local, listingRootElement)
			}
			return nil
		}
	}
}

// timeoutBody cancels its request if one Read takes longer than timeout.
type timeoutBody struct {
	reader  io.Reader
	closer  io.Closer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b *timeoutBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(b.timeout, func() { b.cancel(fmt.Errorf("no response data for timeout=%s", b.timeout)) })
	defer timer.Stop()
	return b.reader.Read(buffer)
}

func (b *timeoutBody) Close() error {
	defer b.cancel(nil)
	return b.closer.Close()
}
