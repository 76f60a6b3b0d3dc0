//go:build !linux

package devcluster

import "syscall"

// setKillOnParentExit does nothing: only Linux has a parent-death signal.
func setKillOnParentExit(*syscall.SysProcAttr) {}
