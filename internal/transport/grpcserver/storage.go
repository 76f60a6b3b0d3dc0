package grpcserver

import (
	"math/bits"
	"sync"
)

// storagePools[n] holds empty *[]byte values with a capacity of 2^n bytes.
var storagePools [bits.UintSize]sync.Pool

// acquireStorage returns an empty buffer with a capacity above byteCount, and at most twice that.
func acquireStorage(byteCount int) *[]byte {
	exponent := bits.Len(uint(byteCount))
	if storage, found := storagePools[exponent].Get().(*[]byte); found {
		return storage
	}
	return new(make([]byte, 0, 1<<exponent))
}

// releaseStorage takes nil or a result of acquireStorage.
func releaseStorage(storage *[]byte) {
	// A pool counts as live heap, which the garbage collector lets the process double.
	if storage != nil && cap(*storage) <= maxPooledMessageBytes {
		*storage = (*storage)[:0]
		storagePools[bits.TrailingZeros(uint(cap(*storage)))].Put(storage)
	}
}
