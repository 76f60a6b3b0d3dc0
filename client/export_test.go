package client

import (
	"context"
	"net"
)

// SetConnect replaces the function that opens the client's connections.
func (o *Options) SetConnect(connect func(ctx context.Context, address string) (net.Conn, error)) {
	o.connect = connect
}

// ExhaustHedgeBudget leaves the client only the hedges that need no budget.
func (c *Client) ExhaustHedgeBudget() { c.hedgeBudget.debt.Store(1 << 60) }
