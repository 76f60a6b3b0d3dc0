package verify

import "syscall"

// buildChildAttributes keeps a terminal's signals from the child, and ends it if this process is killed.
func buildChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
