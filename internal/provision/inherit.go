package provision

import (
	"cmp"
	"fmt"
	"net"

	"github.com/tessaly/registry/internal/config"
)

// inheritSettings gives node the existing nodes' values of the keys for which one node with the default could
// weaken the whole cluster. Keys that describe a machine, and those that relax a check, keep their defaults.
func inheritSettings(node *config.Node, existing []config.Node) error {
	getLeaseEnabled := func(n *config.Node) *bool { return &n.Lease.Enabled }
	return cmp.Or(
		inheritValue(node, existing, config.RoleStore, "lease.enabled", getLeaseEnabled),
		inheritValue(node, existing, config.RoleGateway, "lease.enabled", getLeaseEnabled),
		inheritValue(node, existing, config.RoleStore, "lease.duration", func(n *config.Node) *config.Duration { return &n.Lease.Duration }),
		inheritValue(node, existing, config.RoleStore, "lease.margin", func(n *config.Node) *config.Duration { return &n.Lease.Margin }),
		inheritValue(node, existing, config.RoleStore, "raft.election_timeout", func(n *config.Node) *config.Duration { return &n.Raft.ElectionTimeout }),
		inheritValue(node, existing, config.RoleStore, "store.max_token_lifetime", func(n *config.Node) *config.Duration { return &n.Store.MaxTokenLifetime }),
		inheritValue(node, existing, config.RoleStore, "vault.backlog_budget", func(n *config.Node) *config.ByteSize { return &n.Vault.BacklogBudget }),
		inheritValue(node, existing, config.RoleStore, "placement.replace_store_after", func(n *config.Node) *config.Duration { return &n.Placement.ReplaceStoreAfter }),
		inheritValue(node, existing, config.RoleGateway, "gateway.disable_leases", func(n *config.Node) *bool { return &n.Gateway.DisableLeases }),
	)
}

// inheritValue copies one key, if node has role, from the existing nodes with that role. They must agree.
func inheritValue[T comparable](node *config.Node, existing []config.Node, role, key string, getField func(*config.Node) *T) error {
	if !node.HasRole(role) {
		return nil
	}
	var sourceName string
	for index := range existing {
		other := &existing[index]
		if !other.HasRole(role) {
			continue
		}
		if sourceName == "" {
			sourceName, *getField(node) = other.Name, *getField(other)
		} else if *getField(other) != *getField(node) {
			return fmt.Errorf("inherit %s: the file of node %q has %v and that of %q has %v, expected one value", key, sourceName, *getField(node), other.Name, *getField(other))
		}
	}
	return nil
}

// inheritListeners keeps a new node from listening on a network that an existing node's file excludes.
func inheritListeners(node *config.Node, existing []config.Node) error {
	for _, other := range existing {
		if err := cmp.Or(
			inheritListener(&node.Listen.GRPCAddress, &other, "listen.grpc_address", other.Listen.GRPCAddress),
			inheritListener(&node.Listen.HTTPAddress, &other, "listen.http_address", other.Listen.HTTPAddress),
			inheritListener(&node.Listen.NodeAddress, &other, "listen.node_address", other.Listen.NodeAddress),
		); err != nil {
			return err
		}
	}
	return nil
}

// inheritListener copies a loopback host. Any other host that is not the node's own has no known equivalent on the new machine.
func inheritListener(address *string, other *config.Node, key, otherAddress string) error {
	// Validate reports malformed addresses.
	host, _, _ := net.SplitHostPort(otherAddress)
	ownHost, _, _ := net.SplitHostPort(other.AdvertisedAddresses().NodeAddress)
	_, port, _ := net.SplitHostPort(*address)
	switch ip := net.ParseIP(host); {
	case host == "" || host == ownHost || ip.IsUnspecified():
	case host == "localhost" || ip.IsLoopback():
		*address = net.JoinHostPort(host, port)
	default:
		return fmt.Errorf("node %q has %s=%q; add listen=GRPC_IP+HTTP_IP+NODE_IP to the description of the new node", other.Name, key, otherAddress)
	}
	return nil
}
