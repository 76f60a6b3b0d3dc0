package connlimit

import (
	"crypto/tls"
	"net"
)

// Listener applies a Limiter to a server that has no support for one. The server must close each connection.
type Listener struct {
	net.Listener
	Limiter *Limiter
}

// Accept closes the connections that the limiter refuses, and returns the first other one.
func (l Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if ticket, isAdmitted := l.Limiter.Admit(func() { _ = accepted.Close() }); isAdmitted {
			return &chargedConnection{Conn: accepted, ticket: ticket}, nil
		}
		_ = accepted.Close()
	}
}

// GetTicket returns the ticket of a Listener's connection, also below TLS, and nil for any other connection.
func GetTicket(connection net.Conn) *Ticket {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	if charged, found := connection.(*chargedConnection); found {
		return charged.ticket
	}
	return nil
}

type chargedConnection struct {
	net.Conn
	ticket *Ticket
}

func (c *chargedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.ticket.AddInput(byteCount)
	return byteCount, err
}

func (c *chargedConnection) Close() error {
	c.ticket.Release()
	return c.Conn.Close()
}
