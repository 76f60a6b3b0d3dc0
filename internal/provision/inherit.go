package provision

import (
	"cmp"
	"fmt"

	"github.com/tessaly/registry/internal/config"
)

// inheritSettings gives node the existing nodes' values of the keys for which one node with the default could
// weaken the whole cluster. Keys that describe a machine, and those that relax a check, keep their defaults.
func inheritSettings(node *config.Node, existing []config.Node) error {
	return cmp.Or(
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
