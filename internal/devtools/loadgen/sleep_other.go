//go:build !linux

package loadgen

import (
	"runtime"
	"time"
)

func dedicateThread() { runtime.LockOSThread() }

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
