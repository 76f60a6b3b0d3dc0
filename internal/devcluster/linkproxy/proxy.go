// Package linkproxy forwards TCP connections between the nodes of a local cluster, and delays or
// withholds their bytes to emulate zones and partitions.
//
// A partition is silent, as on a real network: connections stay open and make no progress. Bytes are
// withheld, never discarded, so a connection that outlives the partition continues intact.
package linkproxy

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// dialTimeout limits a connection attempt to a destination.
const dialTimeout = 5 * time.Second

// acceptRetryInterval is the pause after a failed accept, such as at the file descriptor limit.
const acceptRetryInterval = 50 * time.Millisecond

// Direction names the bytes that Source sends to Destination, on connections opened by either.
type Direction struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
}

// Condition is the state of one direction. The zero value forwards at once.
type Condition struct {
	// Delay applies to the bytes that are received from now on.
	Delay time.Duration `json:"delay_nanoseconds"`
	// Blocked withholds all bytes, including those that are being delayed.
	Blocked bool `json:"blocked"`
}

// Proxy is a set of listeners, one per ordered pair of nodes. It is safe for concurrent use.
type Proxy struct {
	closed    chan struct{}
	waitGroup sync.WaitGroup

	mutex     sync.Mutex
	links     map[Direction]*link
	listeners []net.Listener
}

// New returns a proxy without listeners.
func New() *Proxy {
	return &Proxy{closed: make(chan struct{}), links: map[Direction]*link{}}
}

// Listen returns a new loopback address at which direction.Source reaches direction.Destination,
// which listens on destinationAddress.
func (p *Proxy) Listen(direction Direction, destinationAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("listen for link: source=%s, destination=%s: %w", direction.Source, direction.Destination, err)
	}
	forward := p.getLink(direction)
	reverse := p.getLink(Direction{Source: direction.Destination, Destination: direction.Source})
	p.mutex.Lock()
	p.listeners = append(p.listeners, listener)
	p.mutex.Unlock()
	p.waitGroup.Go(func() {
		for {
			source, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				time.Sleep(acceptRetryInterval)
				continue
			}
			p.waitGroup.Go(func() { p.serveConnection(source.(*net.TCPConn), destinationAddress, forward, reverse) })
		}
	})
	return listener.Addr().String(), nil
}

// SetCondition changes one direction, for open and future connections.
func (p *Proxy) SetCondition(direction Direction, condition Condition) {
	p.getLink(direction).setCondition(condition)
}

// Close closes all listeners and connections, and waits for their goroutines.
func (p *Proxy) Close() {
	close(p.closed)
	p.mutex.Lock()
	for _, listener := range p.listeners {
		_ = listener.Close()
	}
	p.mutex.Unlock()
	p.waitGroup.Wait()
}

func (p *Proxy) getLink(direction Direction) *link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.links[direction] == nil {
		p.links[direction] = newLink()
	}
	return p.links[direction]
}

// serveConnection forwards both directions of one connection until both have ended.
func (p *Proxy) serveConnection(source *net.TCPConn, destinationAddress string, forward, reverse *link) {
	defer source.Close()
	// A TCP handshake needs both directions. Waiting here also hides from a partitioned source
	// whether the destination is running.
	if !forward.waitUntilUnblocked(p.closed) || !reverse.waitUntilUnblocked(p.closed) {
		return
	}
	connection, err := net.DialTimeout("tcp", destinationAddress, dialTimeout)
	if err != nil {
		return
	}
	destination := connection.(*net.TCPConn)
	defer destination.Close()

	finished := make(chan struct{}, 2)
	for _, pipe := range []*pipe{newPipe(source, destination, forward), newPipe(destination, source, reverse)} {
		p.waitGroup.Go(func() {
			pipe.run(p.closed)
			finished <- struct{}{}
		})
	}
	for range 2 {
		select {
		case <-finished:
		case <-p.closed:
			return
		}
	}
}
