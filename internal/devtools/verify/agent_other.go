//go:build !linux

package verify

import "syscall"

// buildChildAttributes keeps a terminal's signals from the child.
func buildChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
