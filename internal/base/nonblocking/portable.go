//go:build !linux || race

package nonblocking

import "syscall"

// The race detector learns only from these functions that a write precedes the read of its data.
var read, write = syscall.Read, syscall.Write
