//go:build !linux

package devcluster

import "syscall"

// canHoldPorts is false because a bound socket would prevent the node from listening.
const canHoldPorts = false

// setKillOnParentExit does nothing: only Linux has a parent-death signal.
func setKillOnParentExit(*syscall.SysProcAttr) {}
