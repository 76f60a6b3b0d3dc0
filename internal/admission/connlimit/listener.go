package connlimit

import (
	"crypto/tls"
	"net"
)

// Listener applies a Limiter to a TLS server that has no support for one. The server must close each connection.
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
		charged := &chargedConnection{Conn: accepted}
		charged.handshake.Begin(l.Limiter)
		var isAdmitted bool
		if charged.ticket, isAdmitted = l.Limiter.Admit(func() { _ = charged.closeSocket() }); isAdmitted {
			return charged, nil
		}
		_ = charged.closeSocket()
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
	ticket    *Ticket
	handshake Handshake
}

// NetConn returns the connection that the inner listener has accepted.
func (c *chargedConnection) NetConn() net.Conn { return c.Conn }

func (c *chargedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.handshake.Read(c.Conn, buffer)
	c.ticket.AddInput(byteCount)
	return byteCount, err
}

func (c *chargedConnection) Write(data []byte) (int, error) {
	c.handshake.Finish()
	return c.Conn.Write(data)
}

func (c *chargedConnection) Close() error {
	c.ticket.Release()
	return c.closeSocket()
}

func (c *chargedConnection) closeSocket() error {
	c.handshake.Finish()
	return c.Conn.Close()
}
