package memory

import "runtime"

// GrowStack gives a new goroutine a stack of 32 KiB in one step. The runtime would otherwise double it several times,
// and adjust every frame of a deep call chain each time.
//
//go:noinline
func GrowStack() {
	var frame [16 << 10]byte
	runtime.KeepAlive(&frame)
}
