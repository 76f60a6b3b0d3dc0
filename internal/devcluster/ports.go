package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"syscall"
)

// Node ports lie below the kernel's default ephemeral range. A reservation does not stop a program that names the port,
// and an ephemeral port may be one that another program was assigned, has closed, and is about to listen on again.
const (
	firstNodePort   = 28000
	nodePortCount   = 32768 - firstNodePort
	maxPortAttempts = 1000
)

var loopbackAddress = [4]byte{127, 0, 0, 1}

// portReservations holds sockets that are bound but do not listen. The kernel assigns their ports to
// no other program, yet a node can listen on them. The link proxy inherits the sockets, so the ports
// also stay reserved while a node is down.
type portReservations struct {
	sockets []*os.File
}

func (r *portReservations) reserveNodeAddresses(node *Node) error {
	err := errors.Join(r.reserveAddress(&node.GRPCAddress), r.reserveAddress(&node.HTTPAddress))
	if node.HasRole(RoleVault) {
		node.NodeAddress = node.GRPCAddress
		return err
	}
	return errors.Join(err, r.reserveAddress(&node.NodeAddress))
}

// reserveAddress sets *address to a reserved loopback address. It keeps the previous port if it is free.
func (r *portReservations) reserveAddress(address *string) (err error) {
	if previous, err := netip.ParseAddrPort(*address); err == nil && r.reservePort(int(previous.Port())) == nil {
		return nil
	}
	for range maxPortAttempts {
		port := firstNodePort + rand.IntN(nodePortCount)
		if err = r.reservePort(port); err == nil {
			*address = netip.AddrPortFrom(netip.AddrFrom4(loopbackAddress), uint16(port)).String()
			return nil
		}
	}
	return fmt.Errorf("reserve a loopback port from %d to %d: %w", firstNodePort, firstNodePort+nodePortCount-1, err)
}

func (r *portReservations) reservePort(port int) error {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	if err := bindPort(descriptor, port); err != nil {
		_ = socket.Close()
		return err
	}
	r.sockets = append(r.sockets, socket)
	return nil
}

// bindPort sets SO_REUSEADDR only after binding, so that it fails on another cluster's reservation.
func bindPort(descriptor, port int) error {
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: loopbackAddress}); err != nil {
		return err
	}
	return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

func (r *portReservations) close() {
	for _, socket := range r.sockets {
		_ = socket.Close()
	}
}
