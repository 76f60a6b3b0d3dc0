package sandbox

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
	_ "unsafe" // For go:linkname.
)

const (
	// DefaultLatency is the one-way latency of a new link.
	DefaultLatency = 100 * time.Microsecond
	// connectRetryInterval is the pause before a lost SYN is sent again.
	connectRetryInterval = time.Second
	// maxRetransmissionDelay bounds the time from the end of a cut to the delivery of the data that it has delayed.
	maxRetransmissionDelay = 200 * time.Millisecond
	maxAcceptBacklog       = 1024
)

// Link is one direction between two machines.
type Link struct {
	// Latency is the minimum delay of data that is sent from now on. Jitter adds up to half of it.
	Latency time.Duration
	// cutCount is the number of cuts in effect.
	cutCount int
	pipes    []*pipe
}

// GetLink returns the link that carries data from m to destination.
func (m *Machine) GetLink(destination *Machine) *Link {
	if m.links[destination] == nil {
		m.links[destination] = &Link{Latency: DefaultLatency}
	}
	return m.links[destination]
}

// SetRoute sends m's new connections for the address of original to replacement, or to original again if that is nil.
func (m *Machine) SetRoute(original, replacement *Machine) { m.routes[original] = replacement }

// Cut delivers nothing until heal is called. As with TCP, a connection that outlasts the cut loses no data.
func (l *Link) Cut() (heal func()) {
	l.cutCount++
	return func() {
		l.cutCount--
		for _, delayed := range l.pipes {
			if len(delayed.segments) > 0 {
				delayed.stall(rand.N(maxRetransmissionDelay))
			}
		}
	}
}

// IsCut reports whether a cut is in effect.
func (l *Link) IsCut() bool { return l.cutCount > 0 }

// StallConnections stops each open connection, with a probability of percent, for a random time below maxDuration.
// The others overtake it, as after a lost packet.
func (l *Link) StallConnections(percent int, maxDuration time.Duration) {
	for _, stalled := range l.pipes {
		if rand.IntN(100) < percent {
			stalled.stall(rand.N(maxDuration))
		}
	}
}

// ResetConnections resets each of the machine's connections with a probability of percent.
func (m *Machine) ResetConnections(percent int) {
	for _, open := range m.connections {
		if rand.IntN(100) < percent {
			open.sendReset()
			open.peer.sendReset()
		}
	}
}

func (l *Link) drawDelay() time.Duration { return l.Latency + rand.N(l.Latency/2+1) }

func (l *Link) newPipe() *pipe {
	created := &pipe{link: l, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	l.pipes = append(slices.DeleteFunc(l.pipes, func(old *pipe) bool { return old.isReaderClosed }), created)
	return created
}

//go:linkname dial net.simulationDial
func dial(ctx context.Context, address string) (net.Conn, error) {
	remoteAddress, err := netip.ParseAddrPort(address)
	index := slices.IndexFunc(machines, func(m *Machine) bool { return m.Address == remoteAddress.Addr() })
	if err != nil || index < 0 {
		return nil, &net.AddrError{Err: "not a simulated machine", Addr: address}
	}
	local, remote := getCurrentMachine(), machines[index]
	if local.routes[remote] != nil {
		remote = local.routes[remote]
	}
	outbound, inbound := local.GetLink(remote), remote.GetLink(local)
	for delay := outbound.drawDelay() + inbound.drawDelay(); ; delay = connectRetryInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
		if outbound.cutCount == 0 && inbound.cutCount == 0 && !remote.isOff {
			break
		}
	}
	accepting := remote.listeners[remoteAddress.Port()]
	if accepting == nil || len(accepting.backlog) == maxAcceptBacklog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(remoteAddress), Err: syscall.ECONNREFUSED}
	}
	localAddress := netip.AddrPortFrom(local.Address, uint16(32768+len(local.connections)%32768))
	client := &connection{address: localAddress, output: outbound.newPipe(), input: inbound.newPipe()}
	server := &connection{address: remoteAddress, output: client.input, input: client.output, peer: client}
	client.peer = server
	local.connections = append(local.connections, client)
	remote.connections = append(remote.connections, server)
	accepting.backlog <- server
	return client, nil
}

//go:linkname listen net.simulationListen
func listen(address string) (net.Listener, error) {
	local := getCurrentMachine()
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || parsed.Addr() != local.Address || local.listeners[parsed.Port()] != nil {
		return nil, &net.AddrError{Err: "not a free address of this machine", Addr: address}
	}
	opened := &listener{machine: local, address: parsed, backlog: make(chan *connection, maxAcceptBacklog)}
	local.listeners[parsed.Port()] = opened
	return opened, nil
}

type listener struct {
	machine *Machine
	address netip.AddrPort
	backlog chan *connection
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	if l.machine.listeners[l.address.Port()] != l {
		return net.ErrClosed
	}
	delete(l.machine.listeners, l.address.Port())
	close(l.backlog)
	for waiting := range l.backlog {
		_ = waiting.Close() // It fails only if it is closed already.
	}
	return nil
}
