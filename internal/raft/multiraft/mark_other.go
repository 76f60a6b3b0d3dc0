//go:build !linux

package multiraft

// isInMemory is false where the type of a file system is not examined.
func isInMemory(uintptr) bool { return false }
