package cpushare

import (
	"github.com/tessaly/registry/internal/xprobe"
	"golang.org/x/sys/unix"
	"runtime"
)

var slice = xprobe.Env("XSLICE", 0)

func Long() func() {
	if slice == 0 {
		return func() {}
	}
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(slice) * 1e6}, 0)
	return func() { _ = unix.SchedSetAttr(0, &unix.SchedAttr{}, 0); runtime.UnlockOSThread() }
}
