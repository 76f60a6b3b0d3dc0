// Package linkproxy forwards TCP connections between the nodes of a local cluster, and delays or
// withholds their bytes to emulate zones and partitions.
//
// A partition is silent, as on a real network: connections stay open and make no progress. Bytes are
// withheld, never discarded, so a connection that outlives the partition continues intact.
package linkproxy

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// dialTimeout limits a connection attempt to a destination.
	dialTimeout = 5 * time.Second
	// retryInterval is the pause after a failed accept or poll, such as at the file descriptor limit.
	retryInterval = 50 * time.Millisecond
	// maxLoopCount bounds the forwarding threads. With more nodes than this, nodes share event loops.
	maxLoopCount = 12
)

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
	loops     []*eventLoop
	// loopIndexes maps a node's name to an index of loops.
	loopIndexes map[string]int
}

// path is what the pipes of one direction share.
type path struct {
	link *link
	loop *eventLoop
}

// New returns a proxy without listeners.
func New() *Proxy {
	return &Proxy{closed: make(chan struct{}), links: map[Direction]*link{}, loopIndexes: map[string]int{}}
}

// Listen returns a new loopback address at which direction.Source reaches direction.Destination,
// which listens on destinationAddress.
func (p *Proxy) Listen(direction Direction, destinationAddress string) (string, error) {
	forward := path{link: p.getLink(direction)}
	reverse := path{link: p.getLink(Direction{Source: direction.Destination, Destination: direction.Source})}
	var err error
	if forward.loop, err = p.getLoop(direction.Destination); err != nil {
		return "", err
	}
	if reverse.loop, err = p.getLoop(direction.Source); err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("listen for link: source=%s, destination=%s: %w", direction.Source, direction.Destination, err)
	}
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
				time.Sleep(retryInterval)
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
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index, isAssigned := p.loopIndexes[direction.Destination]; isAssigned {
		p.loops[index].notifyConditionChange()
	}
}

// Close closes all listeners and connections, and waits for their goroutines.
func (p *Proxy) Close() {
	close(p.closed)
	p.mutex.Lock()
	for _, listener := range p.listeners {
		_ = listener.Close()
	}
	for _, loop := range p.loops {
		loop.stop()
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

// getLoop returns the event loop that delivers bytes to the node destination, and starts it if
// necessary. Writes to one node then follow each other, and mostly find its poller awake.
func (p *Proxy) getLoop(destination string) (*eventLoop, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, isAssigned := p.loopIndexes[destination]
	if !isAssigned {
		index = len(p.loopIndexes) % maxLoopCount
	}
	if index == len(p.loops) {
		loop, err := newEventLoop()
		if err != nil {
			return nil, fmt.Errorf("start event loop: destination=%s: %w", destination, err)
		}
		p.loops = append(p.loops, loop)
		p.waitGroup.Go(loop.run)
	}
	p.loopIndexes[destination] = index
	return p.loops[index], nil
}

// serveConnection forwards both directions of one connection until both have ended.
func (p *Proxy) serveConnection(source *net.TCPConn, destinationAddress string, forward, reverse path) {
	defer source.Close()
	// A TCP handshake needs both directions. Waiting here also hides from a partitioned source
	// whether the destination is running.
	if !forward.link.waitUntilUnblocked(p.closed) || !reverse.link.waitUntilUnblocked(p.closed) {
		return
	}
	destination, err := net.DialTimeout("tcp", destinationAddress, dialTimeout)
	if err != nil {
		return
	}
	sourceSocket, destinationSocket, err := detachDescriptors(source, destination.(*net.TCPConn))
	if err != nil {
		slog.Error("closing connection", "destination_address", destinationAddress, "error", err)
		return
	}
	defer closeDescriptors(sourceSocket, destinationSocket)
	enableArrivalTimes(sourceSocket)
	enableArrivalTimes(destinationSocket)

	var pipes sync.WaitGroup
	pipes.Add(2)
	forward.loop.addPipe(&pipe{source: sourceSocket, destination: destinationSocket, link: forward.link, onFinish: pipes.Done})
	reverse.loop.addPipe(&pipe{source: destinationSocket, destination: sourceSocket, link: reverse.link, onFinish: pipes.Done})
	pipes.Wait()
}
