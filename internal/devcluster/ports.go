package devcluster

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"syscall"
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
func (r *portReservations) reserveAddress(address *string) error {
	if previous, err := netip.ParseAddrPort(*address); err == nil {
		if _, err := r.reservePort(int(previous.Port())); err == nil {
			return nil
		}
	}
	port, err := r.reservePort(0)
	if err != nil {
		return fmt.Errorf("reserve a loopback port: %w", err)
	}
	*address = netip.AddrPortFrom(netip.AddrFrom4(loopbackAddress), uint16(port)).String()
	return nil
}

func (r *portReservations) reservePort(port int) (int, error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	if port, err = bindPort(descriptor, port); err != nil {
		_ = socket.Close()
		return 0, err
	}
	r.sockets = append(r.sockets, socket)
	return port, nil
}

// bindPort sets SO_REUSEADDR only after binding, so that it fails on another cluster's reservation.
func bindPort(descriptor, port int) (int, error) {
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: loopbackAddress}); err != nil {
		return 0, err
	}
	if err := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return 0, err
	}
	address, err := syscall.Getsockname(descriptor)
	if err != nil {
		return 0, err
	}
	return address.(*syscall.SockaddrInet4).Port, nil
}

func (r *portReservations) close() {
	for _, socket := range r.sockets {
		_ = socket.Close()
	}
}
