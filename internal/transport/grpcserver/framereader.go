package grpcserver

import (
	"bytes"
	"io"
	"sync"

	"golang.org/x/net/http2"
)

// frameParser is the memory that reading a frame needs. Connections share it, so it stays in the processor's caches.
type frameParser struct {
	framer *http2.Framer
	source bytes.Reader
	frame  [frameHeaderBytes + maxFrameBytes]byte
}

var frameParserPool = sync.Pool{New: func() any {
	parser := new(frameParser)
	parser.framer = http2.NewFramer(nil, &parser.source)
	parser.framer.SetMaxReadFrameSize(maxFrameBytes)
	parser.framer.SetReuseFrames()
	return parser
}}

// frameReader reads frames from a source that may fail temporarily at any byte. It holds a parser only within a frame or a header block.
type frameReader struct {
	source io.Reader
	parser *frameParser
	header [frameHeaderBytes]byte
	// byteCount of the next frame have been read.
	byteCount int
	// awaitsContinuation is true within a header block, whose stream the parser's framer remembers.
	awaitsContinuation bool
}

// readFrame returns a frame that is valid until the next call. After an error of the source it continues where it stopped.
func (r *frameReader) readFrame() (http2.Frame, error) {
	if r.byteCount < frameHeaderBytes {
		r.releaseFrame()
		if err := r.fill(r.header[:]); err != nil {
			return nil, err
		}
	}
	size := frameHeaderBytes + (int(r.header[0])<<16 | int(r.header[1])<<8 | int(r.header[2]))
	if size > frameHeaderBytes+maxFrameBytes {
		return nil, http2.ErrFrameTooLarge
	}
	if r.parser == nil {
		r.parser = frameParserPool.Get().(*frameParser)
	}
	encoded := r.parser.frame[:size]
	copy(encoded, r.header[:])
	if err := r.fill(encoded); err != nil {
		return nil, err
	}
	r.byteCount = 0
	r.parser.source.Reset(encoded)
	frameType, flags := http2.FrameType(r.header[3]), http2.Flags(r.header[4])
	r.awaitsContinuation = (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
	frame, err := r.parser.framer.ReadFrame()
	if err != nil {
		// The framer may be within a header block.
		r.parser = nil
	}
	return frame, err
}

// releaseFrame ends the validity of the last frame.
func (r *frameReader) releaseFrame() {
	if r.parser != nil && r.byteCount < frameHeaderBytes && !r.awaitsContinuation {
		frameParserPool.Put(r.parser)
		r.parser = nil
	}
}

// fill reads the part of buffer that follows byteCount.
func (r *frameReader) fill(buffer []byte) error {
	for r.byteCount < len(buffer) {
		count, err := r.source.Read(buffer[r.byteCount:])
		if r.byteCount += count; err != nil && r.byteCount < len(buffer) {
			return err
		}
	}
	return nil
}
