//go:build !linux

package transport

import "net"

func shortenRetransmissionTimeout(net.Conn) {}
