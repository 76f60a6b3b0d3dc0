package grpcserver

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/admission/connlimit"
)

const (
	frameHeaderBytes = 9
	// minOutputBytes holds the frames of a typical response, so that their buffer does not grow.
	minOutputBytes = 1000
	// maxReaderWriteBytes is the most that the reader writes itself. A larger write is likely to block.
	maxReaderWriteBytes = 64 << 10
)

// output queues a connection's frames. The connection's mutex guards it.
type output struct {
	// frames is from acquireStorage, and nil if nothing is queued.
	frames *[]byte
	// isFlushing is true while one goroutine is responsible for writing frames.
	isFlushing bool
	// hasSentHeaders is true once a header block has set the size of the client's HPACK table.
	hasSentHeaders bool
	// blockedSenders wait for the connection's window or for space in frames.
	blockedSenders map[*stream]struct{}
	// shrunk wakes the reader.
	shrunk sync.Cond
	// hasPassedLimit makes the reader wait before its next frame, even a buffered one. It needs no mutex.
	hasPassedLimit atomic.Bool
	// addedLimitBytes is what charge has added to the limit, until the queue is empty.
	addedLimitBytes int
	charge          connlimit.Charge
}

func (o *output) size() int {
	if o.frames == nil {
		return 0
	}
	return len(*o.frames)
}

// addFrame queues a frame whose payload is the concatenation of parts.
func (o *output) addFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if requiredBytes := o.size() + frameHeaderBytes + size; o.frames == nil {
		o.frames = acquireStorage(max(requiredBytes, minOutputBytes))
	} else if requiredBytes > cap(*o.frames) {
		grown := acquireStorage(requiredBytes)
		*grown = append(*grown, *o.frames...)
		releaseStorage(o.frames)
		o.frames = grown
	}
	frames := append(*o.frames, byte(size>>16), byte(size>>8), byte(size), byte(frameType), byte(flags))
	frames = binary.BigEndian.AppendUint32(frames, streamID)
	for _, part := range parts {
		frames = append(frames, part...)
	}
	if *o.frames = frames; len(frames) > o.getReaderLimit() {
		o.hasPassedLimit.Store(true)
	}
}

func (o *output) addSettings(settings ...http2.Setting) {
	var payload []byte
	for _, setting := range settings {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	o.addFrame(http2.FrameSettings, 0, 0, payload)
}

func (o *output) addWindowUpdate(streamID uint32, increment int) {
	o.addFrame(http2.FrameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(increment)))
}

func (o *output) addReset(streamID uint32, code http2.ErrCode) {
	o.addFrame(http2.FrameRSTStream, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(code)))
}

func (o *output) addGoAway(lastStreamID uint32, code http2.ErrCode) {
	o.addFrame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint32(nil, lastStreamID), binary.BigEndian.AppendUint32(nil, uint32(code)))
}

// addHeaders queues a header block as one HEADERS frame and the CONTINUATION frames that it needs.
func (o *output) addHeaders(streamID uint32, flags http2.Flags, block []byte) {
	if !o.hasSentHeaders {
		// A table of size zero is within every SETTINGS_HEADER_TABLE_SIZE that the client may send.
		o.hasSentHeaders, block = true, append([]byte{sizeUpdatePattern}, block...)
	}
	frameType := http2.FrameHeaders
	for ; len(block) > maxFrameBytes; block = block[maxFrameBytes:] {
		o.addFrame(frameType, flags, streamID, block[:maxFrameBytes])
		frameType, flags = http2.FrameContinuation, 0
	}
	o.addFrame(frameType, flags|http2.FlagHeadersEndHeaders, streamID, block)
}

func (o *output) wakeSenders() {
	if len(o.blockedSenders) == 0 {
		return
	}
	for call := range o.blockedSenders {
		call.sendSignal.notify()
	}
}

// claimFlush returns true if the caller has become responsible for writing the queued frames.
func (o *output) claimFlush() bool {
	if o.isFlushing || o.frames == nil {
		return false
	}
	o.isFlushing = true
	return true
}

// flushAndUnlock writes the queued frames, unless another goroutine will. It makes at most one write, so
// other calls' frames delay the caller by no more than that.
func (c *connection) flushAndUnlock() {
	if c.output.claimFlush() && c.writeFrames() {
		c.server.workers.Start(c.writeUntilEmpty)
	}
	c.mutex.Unlock()
}

// flushInBackground is for a caller that holds the mutex and must not block.
func (c *connection) flushInBackground() {
	if c.output.claimFlush() {
		c.server.workers.Start(c.writeUntilEmpty)
	}
}

func (c *connection) writeUntilEmpty() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for hasMore := true; hasMore; {
		hasMore = c.writeFrames()
	}
}

// writeFrames releases the mutex during one write. If it returns true, more frames are queued, and the
// caller is still responsible for them.
func (c *connection) writeFrames() (hasMore bool) {
	frames := c.output.frames
	c.output.frames = nil
	if len(*frames) >= minDataOutputBytes {
		c.output.wakeSenders()
		c.output.shrunk.Broadcast()
	}
	c.mutex.Unlock()
	if _, err := c.secure.Write(*frames); err != nil {
		c.close()
	}
	releaseStorage(frames)
	c.mutex.Lock()
	if c.output.isFlushing = c.output.frames != nil; !c.output.isFlushing {
		c.output.releaseSpace()
	}
	c.finishIfUnused()
	return c.output.isFlushing
}
