package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/tessaly/registry/internal/core/logentry"
	"github.com/tessaly/registry/internal/nodepb"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/topology"
)

// getDirectProtocol and getGRPCProtocol return ALPN identifiers for directProtocol and HTTP/2. Negotiating one tells each side
// that the other has at least that format level.
func getDirectProtocol(level uint32) string { return fmt.Sprintf("%s+level%d", directProtocol, level) }
func getGRPCProtocol(level uint32) string   { return fmt.Sprintf("h2+level%d", level) }

// listProtocols returns the identifiers of every supported level, the highest first.
func listProtocols(getProtocol func(level uint32) string) (protocols []string) {
	for level := uint32(logentry.FormatLevel); level >= logentry.MinPeerFormatLevel; level-- {
		protocols = append(protocols, getProtocol(level))
	}
	return protocols
}

func isDirectProtocol(protocol string) bool { return strings.HasPrefix(protocol, directProtocol+"+") }

// levelsByProtocol lacks the identifiers of the releases that are no longer supported.
var levelsByProtocol = func() map[string]uint32 {
	levels := map[string]uint32{}
	for level := uint32(logentry.MinPeerFormatLevel); level <= logentry.FormatLevel; level++ {
		levels[getDirectProtocol(level)], levels[getGRPCProtocol(level)] = level, level
	}
	return levels
}()

// parseFormatLevel returns an upper bound for a release that is no longer supported.
func parseFormatLevel(protocol string) uint32 {
	return cmp.Or(levelsByProtocol[protocol], logentry.MinPeerFormatLevel-1)
}

// GetPeerFormatLevel returns the format level of the other end of a call between nodes, but at most logentry.FormatLevel. ctx is
// that of a server's handler or of a client's stream.
func GetPeerFormatLevel(ctx context.Context) uint32 {
	connection, _ := peer.FromContext(ctx)
	return parseFormatLevel(getProtocol(connection.AuthInfo))
}

// checkPeerFormatLevel refuses a node whose executable is too old for this one, or for the cluster. members may be nil.
func checkPeerFormatLevel(members *topology.Cache, name string, level uint32) error {
	var current *nodepb.Topology
	if members != nil {
		current = members.Get()
	}
	return topology.CheckPeerFormatLevel(current, name, level)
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
		if err := checkPeerFormatLevel(c.members, c.name, parseFormatLevel(state.NegotiatedProtocol)); err != nil {
			return errors.New(err.Error()) // gRPC would report a wrapped status as INTERNAL instead of UNAVAILABLE.
		}
		return nil
	}
	return config
}

// RequireFormatLevel makes the server refuse the nodes that are too old for the topology in members. It must precede Serve.
func (n *NodeServer) RequireFormatLevel(members *topology.Cache) { n.members = members }

// checkCallerFormatLevel accepts a vault node of the previous release in any cluster. Other operators upgrade it, and it must go
// on archiving until they have.
func (n *NodeServer) checkCallerFormatLevel(ctx context.Context, caller pki.Identity) error {
	members := n.members
	if !caller.Role.IsMember() {
		members = nil
	}
	return checkPeerFormatLevel(members, caller.Name, GetPeerFormatLevel(ctx))
}
