//go:build !linux || race

package nonblocking

import "syscall"

// The race detector learns only from these functions that a write precedes the read of its data.
var read, write, receive, send = syscall.Read, syscall.Write, syscall.Read, syscall.Write
