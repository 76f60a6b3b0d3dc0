package client

import (
	"context"
	"net"
)

// SetConnect replaces the function that opens the client's connections.
func (o *Options) SetConnect(connect func(ctx context.Context, address string) (net.Conn, error)) {
	o.connect = connect
}
