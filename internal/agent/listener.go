package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
)

const unixPrefix = "unix:"

// ValidateAddress accepts only addresses that no other host can reach, because the agent authenticates no caller and
// encrypts nothing. It accepts no host name, whose address could change.
func ValidateAddress(address string) error {
	if path, isUnix := strings.CutPrefix(address, unixPrefix); isUnix && path != "" {
		return nil
	}
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return fmt.Errorf("address=%q, expected unix:PATH or a loopback address such as 127.0.0.1:7410", address)
	}
	return nil
}

// listen replaces a socket file that a crashed agent has left, and no other file.
func listen(address string) (net.Listener, error) {
	if err := ValidateAddress(address); err != nil {
		return nil, err
	}
	path, isUnix := strings.CutPrefix(address, unixPrefix)
	if !isUnix {
		return net.Listen("tcp", address)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if connection, err := net.Dial("unix", path); err == nil {
			_ = connection.Close() // Listen reports that the address is in use.
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // Listen reports a file that remains.
		}
	}
	return net.Listen("unix", path)
}
