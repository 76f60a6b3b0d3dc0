// Package openfiles divides the process's limit on open files among the uses that can grow. A database that cannot open a
// file ends the process.
package openfiles

import (
	"math"
	"syscall"
)

// Shares holds numbers of file descriptors. They leave a quarter of Limit, up to 2,048, for logs and other nodes.
type Shares struct {
	Limit int
	// Database is for the files that Pebble keeps open.
	Database int
	// Handshakes is for the connections of a listener that requires a certificate, until they have presented one.
	Handshakes int
	// Connections is for the listeners that require none.
	Connections int
}

// ReadShares divides the present limit.
func ReadShares() Shares {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an invalid resource or address.
	limit := int(min(files.Cur, math.MaxInt32))
	shares := Shares{Limit: limit, Database: min(limit/4, 10_000), Handshakes: min(limit/16, 4096)}
	shares.Connections = limit - shares.Database - shares.Handshakes - min(limit/4, 2048)
	return shares
}
