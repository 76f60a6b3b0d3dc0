// Package loopback reserves TCP ports on 127.0.0.1 for servers that start later, or stop and start again.
//
// A reservation is a socket that is bound but does not listen. No other reservation can take its port, and yet a
// server that sets SO_REUSEADDR, as every Go server does, can listen on it.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
)

const (
	portCount       = 8768
	defaultEndPort  = 32768
	firstUserPort   = 1024
	maxPortAttempts = 1000
)

// getEndPort returns the port above the portCount that may be reserved. They lie below the kernel's ephemeral range, if that
// leaves room. A reservation does not stop a program that names the port, and an ephemeral port may be one that another
// program was assigned, has closed, and is about to listen on again.
var getEndPort = sync.OnceValue(func() (endPort int) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has it.
	if _, err := fmt.Sscan(string(content), &endPort); err != nil || endPort < firstUserPort+portCount {
		return defaultEndPort
	}
	return min(endPort, defaultEndPort)
})

// CanListenWhileReserved reports whether a server can listen on a reserved port. Otherwise the reservations must
// be closed first.
const CanListenWhileReserved = runtime.GOOS == "linux"

var host = [4]byte{127, 0, 0, 1}

// Reservations is a set of reserved ports. The zero value is empty. It is not safe for concurrent use.
type Reservations struct {
	sockets []*os.File
}

// ReserveAddress sets *address to a reserved loopback address. It keeps the previous port if that is free.
func (r *Reservations) ReserveAddress(address *string) error {
	if previous, err := netip.ParseAddrPort(*address); err == nil && r.reserveRange(int(previous.Port()), 1) == nil {
		return nil
	}
	port, err := r.ReservePorts(1)
	if err == nil {
		*address = netip.AddrPortFrom(netip.AddrFrom4(host), uint16(port)).String()
	}
	return err
}

// ReservePorts reserves count consecutive ports, and returns the first.
func (r *Reservations) ReservePorts(count int) (first int, err error) {
	firstPort, lastPort := getEndPort()-portCount, getEndPort()-1
	for range maxPortAttempts {
		first = firstPort + rand.IntN(lastPort-firstPort+2-count)
		if err = r.reserveRange(first, count); err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("reserve count=%d loopback ports from %d to %d: %w", count, firstPort, lastPort, err)
}

// reserveRange reserves all of the ports or none.
func (r *Reservations) reserveRange(first, count int) error {
	var added Reservations
	for port := first; port < first+count; port++ {
		socket, err := bindSocket(port)
		if err != nil {
			added.Close()
			return err
		}
		added.sockets = append(added.sockets, socket)
	}
	r.sockets = append(r.sockets, added.sockets...)
	return nil
}

// Sockets returns the bound sockets. A child process that inherits them keeps the ports reserved after Close.
func (r *Reservations) Sockets() []*os.File { return slices.Clone(r.sockets) }

// Close releases every port.
func (r *Reservations) Close() {
	for _, socket := range r.sockets {
		_ = socket.Close()
	}
	r.sockets = nil
}

// bindSocket sets SO_REUSEADDR only after binding, so that it fails on another reservation.
func bindSocket(port int) (*os.File, error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	if err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: host}); err == nil {
		err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}
