package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
)

// Pool holds one Connection per peer and lane. Its methods never block on the network, and the
// connections that they return stay usable, through address changes too, until the pool is closed or
// the peer is removed. It is safe for concurrent use.
type Pool struct {
	credentials *pki.Credentials
	topology    *topology.Cache
	addresses   map[string]string
	multiplexer *Multiplexer
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.RWMutex
	// connections is nil once the pool is closed.
	connections map[connectionKey]*Connection
}

type connectionKey struct {
	name string
	lane Lane
}

// NewPool returns an empty pool. addresses maps node names to the addresses to dial; other nodes are
// dialed at the node_address in the topology.
func NewPool(credentials *pki.Credentials, cache *topology.Cache, addresses map[string]string) *Pool {
	p := &Pool{credentials: credentials, topology: cache, addresses: addresses, connections: map[connectionKey]*Connection{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.multiplexer = newMultiplexer(p)
	return p
}

// Multiplexer returns that of the pool's direct streams.
func (p *Pool) Multiplexer() *Multiplexer { return p.multiplexer }

// DialStore returns the connection to the node that has the store ID in the current topology.
func (p *Pool) DialStore(storeID uint64, lane Lane) (grpc.ClientConnInterface, error) {
	node, found := p.topology.NodeByStoreID(storeID)
	if !found {
		return nil, fmt.Errorf("dial store: store_id=%016x is not in topology version %d", storeID, p.topology.Get().GetVersion())
	}
	return p.DialNode(node.Name, lane)
}

// DialNode returns the connection to the named node.
func (p *Pool) DialNode(name string, lane Lane) (grpc.ClientConnInterface, error) {
	key := connectionKey{name, lane}
	p.mutex.RLock()
	connection := p.connections[key]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, fmt.Errorf("dial node %q: the connection pool is closed", name)
	}
	if connection := p.connections[key]; connection != nil {
		return connection, nil
	}
	connection, err := Dial(p.credentials, name, func() (string, error) { return p.resolveAddress(name) })
	if err != nil {
		return nil, err
	}
	p.connections[key], connection.multiplexer, connection.members = connection, p.multiplexer, p.topology
	return connection, nil
}

func (p *Pool) resolveAddress(name string) (string, error) {
	if address, found := p.addresses[name]; found {
		return address, nil
	}
	if node, found := p.topology.NodeByName(name); found {
		return node.NodeAddress, nil
	}
	return "", fmt.Errorf("node %q is in neither the configured peers nor the topology", name)
}

// CloseRemovedNodes closes the connections to nodes that have no known address any more.
func (p *Pool) CloseRemovedNodes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, connection := range p.connections {
		if _, err := p.resolveAddress(key.name); err != nil {
			delete(p.connections, key)
			go func() { _ = connection.Close() }()
		}
	}
}

// Close closes every connection. Later dials fail.
func (p *Pool) Close() error {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()

	p.cancel()
	p.multiplexer.timer.Close()
	var errs []error
	for _, connection := range connections {
		errs = append(errs, connection.Close())
	}
	return errors.Join(errs...)
}
