package grpcserver

import "context"

// MarkBulk keeps a stream whose messages take long to handle from the poller, which serves checks, and from
// delaying the other calls of its connection. ctx is a handler's context.
func MarkBulk(ctx context.Context) {
	if call, found := ctx.Value(streamKey{}).(*stream); found {
		call.isBulk.Store(true)
	}
}

// IsWritable reports whether flow control lets SendMsg queue a message of byteCount bytes at once. It is false if ctx is
// not the context of a Server's handler.
func IsWritable(ctx context.Context, byteCount int) bool {
	call, found := ctx.Value(streamKey{}).(*stream)
	if !found {
		return false
	}
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	return call.canQueueAtOnce(messagePrefixBytes + byteCount)
}
