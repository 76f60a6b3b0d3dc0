package transport

import (
	"context"
	"crypto/tls"
	"errors"

	"google.golang.org/grpc/peer"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
)

// These ALPN identifiers name the same protocols as directProtocol and "h2". Negotiating one tells each side that the other
// has format level 5. The previous release ignores them.
const (
	level5DirectProtocol = "tessaly-direct/1+level5"
	level5GRPCProtocol   = "h2+level5"
)

func isDirectProtocol(protocol string) bool {
	return protocol == directProtocol || protocol == level5DirectProtocol
}

// checkPeerFormatLevel refuses a node whose executable is too old for the cluster. An earlier release announces no level, so
// it counts with the one that it has published as a member. A nil members accepts every node.
func checkPeerFormatLevel(members *topology.Cache, name, protocol string) error {
	if members == nil || protocol == level5DirectProtocol || protocol == level5GRPCProtocol {
		return nil
	}
	level := uint32(logentry.MinPeerFormatLevel)
	if member, found := members.NodeByName(name); found {
		level = min(level, member.GetFormatLevel())
	}
	return topology.CheckFormatLevel(members.Get(), name, level)
}

// newClientConfig offers protocols, and fails the handshake with a node that checkPeerFormatLevel refuses.
func (c *Connection) newClientConfig(identity *pki.Credentials, protocols ...string) *tls.Config {
	config := identity.MemberClientConfig(c.name, func() bool {
		return c.name == identity.Identity().Name && identity.Identity().Role == pki.RoleGateway || c.members != nil && c.members.IsRestricted(c.name)
	})
	config.NextProtos = protocols // gRPC adds HTTP/2.
	verifyIdentity := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyIdentity(state); err != nil {
			return err
		}
		if err := checkPeerFormatLevel(c.members, c.name, state.NegotiatedProtocol); err != nil {
			return errors.New(err.Error()) // gRPC would report a wrapped status as INTERNAL instead of UNAVAILABLE.
		}
		return nil
	}
	return config
}

// RequireFormatLevel makes the server refuse the nodes that are too old for the topology in members. It must precede Serve.
func (n *NodeServer) RequireFormatLevel(members *topology.Cache) { n.members = members }

// checkCallerFormatLevel exempts the vault, which other operators upgrade, and which must go on archiving until they have.
func (n *NodeServer) checkCallerFormatLevel(ctx context.Context, caller pki.Identity) error {
	if !caller.Role.IsMember() {
		return nil
	}
	connection, _ := peer.FromContext(ctx)
	return checkPeerFormatLevel(n.members, caller.Name, getProtocol(connection.AuthInfo))
}

// watchFormatLevel ends stream when the required level rises above its caller's, as after the removal of the last old member.
func (n *NodeServer) watchFormatLevel(stream *directStream, caller pki.Identity) {
	for {
		_, replaced := n.members.Watch()
		if err := n.checkCallerFormatLevel(stream.ctx, caller); err != nil {
			stream.cancel(err)
		}
		select {
		case <-replaced:
		case <-stream.ctx.Done():
			return
		}
	}
}
