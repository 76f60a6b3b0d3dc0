package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/core/freshness"
	"github.com/tessaly/registry/internal/pki"
)

// The roles of a node. One process may have both.
const (
	RoleGateway = "gateway"
	RoleStore   = "store"
)

// minElectionTimeout leaves room for a heartbeat interval above the resolution of timers.
const minElectionTimeout = 50 * time.Millisecond

// Node configures one gateway or store process. docs/configuration.md describes every key.
type Node struct {
	Name          string   `toml:"name"`
	Zone          string   `toml:"zone"`
	Roles         []string `toml:"roles"`
	DataDirectory string   `toml:"data_directory" config:"path"`
	// RuntimeDirectory holds the evidence that DataDirectory is not an older copy. Without it, a
	// restarted store needs replies from all other voters.
	RuntimeDirectory string `toml:"runtime_directory,omitempty" config:"path"`
	// HeapHeadroom is the allocation between two garbage collections.
	HeapHeadroom ByteSize `toml:"heap_headroom"`
	// MaxConnections bounds the connections of the gRPC and HTTP listeners together.
	MaxConnections int `toml:"max_connections"`

	Listen Addresses `toml:"listen"`
	// Advertise defaults to Listen, field by field.
	Advertise Addresses `toml:"advertise,omitempty"`
	TLS       TLS       `toml:"tls"`
	// Peers maps node names to node addresses. The node asks them for the topology, and dials them at
	// these addresses instead of the advertised ones. A bootstrap includes every one of them.
	Peers map[string]string `toml:"peers,omitempty"`
	// Seeds are node addresses of any nodes, which this one asks for the topology while it reaches no store.
	Seeds []string `toml:"seeds,omitempty"`

	Raft      Raft      `toml:"raft"`
	Lease     Lease     `toml:"lease"`
	Store     Store     `toml:"store"`
	Vault     Vault     `toml:"vault"`
	Gateway   Gateway   `toml:"gateway"`
	Placement Placement `toml:"placement"`
	Testing   Testing   `toml:"testing,omitempty"`
}

// Addresses holds a HOST:PORT for each of a node's listeners.
type Addresses struct {
	NodeAddress string `toml:"node_address,omitempty"`
	GRPCAddress string `toml:"grpc_address,omitempty"`
	HTTPAddress string `toml:"http_address,omitempty"`
}

// TLS names a node's PEM files and deny list, which it reloads while it runs.
type TLS struct {
	CertificateFile string `toml:"certificate_file" config:"path"`
	KeyFile         string `toml:"key_file" config:"path"`
	CAFile          string `toml:"ca_file" config:"path"`
	VaultCAFile     string `toml:"vault_ca_file,omitempty" config:"path"`
	DenyListFile    string `toml:"deny_list_file,omitempty" config:"path"`
}

// Raft configures a store's Raft groups and their shared log.
type Raft struct {
	// ElectionTimeout is the lower bound of the randomized timeout; the upper bound is twice that.
	ElectionTimeout Duration `toml:"election_timeout"`
	// RetainedLogSize is the newest log that is kept so that a restarted follower needs no snapshot.
	RetainedLogSize ByteSize `toml:"retained_log_size"`
	SegmentSize     ByteSize `toml:"segment_size"`
	// SnapshotRate is the snapshot data that a store sends in a second, and separately receives.
	SnapshotRate ByteSize `toml:"snapshot_rate"`
}

// Lease configures the leases that a store grants and a gateway requests.
type Lease struct {
	// Enabled saves a check one round trip between zones and about half of its CPU time, if both the gateway and the
	// shard's leader have it. It is off because an answer about a revocation then depends on clocks, and an isolated gateway
	// answers until its lease ends. Turn it on only where no machine is paused with its clocks. See journal/bug-leases-depend-on-clocks.md.
	Enabled bool `toml:"enabled,omitempty"`
	// Duration zero grants no leases, so every check takes the barrier path.
	Duration Duration `toml:"duration"`
	// Margin is how much longer than the holder the leader counts a lease.
	Margin Duration `toml:"margin"`
	// MaxHolders bounds the gateways that hold a lease on one shard.
	MaxHolders int `toml:"max_holders"`
}

// Store configures a store's state database and limits.
type Store struct {
	BlockCacheSize ByteSize `toml:"block_cache_size"`
	MemtableSize   ByteSize `toml:"memtable_size"`
	// FlushInterval bounds how much log a restart applies again, and how long truncation waits.
	FlushInterval    Duration `toml:"flush_interval"`
	MaxTokenLifetime Duration `toml:"max_token_lifetime"`
	// MinimumFreeSpace is the part of the disk that is kept for revocations.
	MinimumFreeSpace ByteSize `toml:"minimum_free_space"`
}

// Vault configures how a store keeps its log for the vault.
type Vault struct {
	// Expected makes the store keep entries until the vault has archived them.
	Expected bool `toml:"expected"`
	// BacklogBudget bounds the log that is kept for that reason. Zero follows the free disk space.
	BacklogBudget ByteSize `toml:"backlog_budget"`
	// MinimumRestoreRate is what a store applies of a restore in a second, unless it is overloaded. Zero follows its cores.
	MinimumRestoreRate ByteSize `toml:"minimum_restore_rate"`
}

// Gateway holds the switches of gateway.Options, which documents each of them.
type Gateway struct {
	DisableLeases        bool `toml:"disable_leases,omitempty"`
	TrustSameHostCallers bool `toml:"trust_same_host_callers"`
	TrustOwnClock        bool `toml:"trust_own_clock"`
	// IndexMemoryLimit is zero for a value that follows from the process's memory.
	IndexMemoryLimit ByteSize `toml:"index_memory_limit"`
}

// minIndexMemoryLimit exceeds the size of the index's empty tables.
const minIndexMemoryLimit = 64 * MiB

// ComputeIndexMemoryLimit returns the bytes that the index of a process with processBytes of memory may take. It is
// zero without the gateway role, or if both gateway.index_memory_limit and processBytes are.
func (n *Node) ComputeIndexMemoryLimit(processBytes int64) ByteSize {
	switch {
	case !n.HasRole(RoleGateway):
		return 0
	case n.Gateway.IndexMemoryLimit != 0 || processBytes == 0:
		return n.Gateway.IndexMemoryLimit
	case n.HasRole(RoleStore):
		processBytes -= int64(n.Store.BlockCacheSize)
	}
	// The rounding keeps the topology from changing with the few pages by which two boots differ.
	return max(ByteSize(processBytes/2)/minIndexMemoryLimit, 1) * minIndexMemoryLimit
}

// Placement configures the placement controller, which runs on the metadata group's leader.
type Placement struct {
	// ReplaceStoreAfter is how long a store must be unreachable before its replicas move to other
	// stores of its zone. Zero never moves them.
	ReplaceStoreAfter Duration `toml:"replace_store_after"`
}

// Testing must stay empty in production.
type Testing struct {
	// FaultInjection serves TestingService to operators, and /debug/ to every HTTP caller.
	FaultInjection bool `toml:"fault_injection,omitempty"`
	// WatermarkLag replaces the hour that the sweep waits after a token's expiry, unless it is zero.
	WatermarkLag Duration `toml:"watermark_lag,omitempty"`
	// ClockOffsetSeconds is added to the wall clock from the start.
	ClockOffsetSeconds int64 `toml:"clock_offset_seconds,omitempty"`
}

// DefaultNode returns the values of the keys that a file may omit.
func DefaultNode() Node {
	return Node{
		Roles: []string{RoleGateway, RoleStore}, HeapHeadroom: 256 * MiB, MaxConnections: 100_000,
		Raft:  Raft{ElectionTimeout: Duration{200 * time.Millisecond}, RetainedLogSize: 512 * MiB, SegmentSize: 64 * MiB, SnapshotRate: 64 * MiB},
		Lease: Lease{Duration: Duration{140 * time.Millisecond}, Margin: Duration{110 * time.Millisecond}, MaxHolders: 64},
		Store: Store{
			BlockCacheSize: 512 * MiB, MemtableSize: 64 * MiB, MinimumFreeSpace: GiB,
			FlushInterval: Duration{30 * time.Second}, MaxTokenLifetime: Duration{90 * 24 * time.Hour},
		},

		Placement: Placement{ReplaceStoreAfter: Duration{5 * time.Minute}},
	}
}

// LoadNode reads a node's configuration.
func LoadNode(path string) (*Node, error) {
	node := DefaultNode()
	if err := Load(path, &node); err != nil {
		return nil, err
	}
	return &node, nil
}

// HasRole reports whether the node has RoleGateway or RoleStore.
func (n *Node) HasRole(role string) bool { return slices.Contains(n.Roles, role) }

// RequestsLeases reports whether the node's gateway may hold leases.
func (n *Node) RequestsLeases() bool { return n.Lease.Enabled && !n.Gateway.DisableLeases }

// BuildLeaderConfig returns the lease settings of the node's store.
func (n *Node) BuildLeaderConfig() freshness.LeaderConfig {
	settings := freshness.LeaderConfig{LeaseDuration: n.Lease.Duration.Duration, Margin: n.Lease.Margin.Duration, MaxHolders: n.Lease.MaxHolders}
	if !n.Lease.Enabled {
		// A recovery waits for the sum of both, since a lost store may have had leases enabled.
		settings.LeaseDuration, settings.Margin = 0, settings.LeaseDuration+settings.Margin
	}
	return settings
}

// AdvertisedAddresses returns the addresses that other processes connect to.
func (n *Node) AdvertisedAddresses() Addresses {
	return Addresses{
		NodeAddress: cmp.Or(n.Advertise.NodeAddress, n.Listen.NodeAddress),
		GRPCAddress: cmp.Or(n.Advertise.GRPCAddress, n.Listen.GRPCAddress),
		HTTPAddress: cmp.Or(n.Advertise.HTTPAddress, n.Listen.HTTPAddress),
	}
}

// Files returns the argument for pki.Load.
func (t TLS) Files() pki.Files {
	return pki.Files{
		CertificateFile: t.CertificateFile, KeyFile: t.KeyFile,
		LiveCAFile: t.CAFile, VaultCAFile: t.VaultCAFile, DenyListFile: t.DenyListFile,
	}
}

// Validate implements Document.
func (n *Node) Validate() error {
	return cmp.Or(
		pki.ValidateName("name", n.Name),
		pki.ValidateName("zone", n.Zone),
		n.validateRoles(),
		n.validateDirectories(),
		n.validateAddresses(),
		requireValue("tls.certificate_file", n.TLS.CertificateFile),
		requireValue("tls.key_file", n.TLS.KeyFile),
		requireValue("tls.ca_file", n.TLS.CAFile),
		n.validateLimits(),
	)
}

func (n *Node) validateRoles() error {
	isUnknown := func(role string) bool { return role != RoleGateway && role != RoleStore }
	if len(n.Roles) == 0 || slices.ContainsFunc(n.Roles, isUnknown) {
		return fmt.Errorf("roles=%q, expected %q, %q or both", n.Roles, RoleGateway, RoleStore)
	}
	return nil
}

func (n *Node) validateDirectories() error {
	if relative, err := filepath.Rel(n.DataDirectory, n.RuntimeDirectory); err == nil &&
		n.DataDirectory != "" && n.RuntimeDirectory != "" && filepath.IsLocal(relative) {
		return fmt.Errorf("runtime_directory=%q, expected a directory outside data_directory=%q", n.RuntimeDirectory, n.DataDirectory)
	}
	return requireValue("data_directory", n.DataDirectory)
}

func (n *Node) validateAddresses() error {
	advertised := n.AdvertisedAddresses()
	err := cmp.Or(
		ValidateListenAddress("listen.node_address", n.Listen.NodeAddress),
		ValidateListenAddress("listen.grpc_address", n.Listen.GRPCAddress),
		ValidateListenAddress("listen.http_address", n.Listen.HTTPAddress),
		ValidateDialAddress("advertise.node_address", advertised.NodeAddress),
		ValidateDialAddress("advertise.grpc_address", advertised.GRPCAddress),
		ValidateDialAddress("advertise.http_address", advertised.HTTPAddress),
	)
	for _, name := range slices.Sorted(maps.Keys(n.Peers)) {
		err = cmp.Or(err, pki.ValidateName("peer name", name), ValidateDialAddress("peers."+name, n.Peers[name]))
	}
	for _, address := range n.Seeds {
		err = cmp.Or(err, ValidateDialAddress("seeds", address))
	}
	return err
}

// validateLimits gives every size a lower bound, because a number without a unit counts bytes.
func (n *Node) validateLimits() error {
	switch {
	case n.HeapHeadroom < 4*MiB || n.HeapHeadroom > 4*GiB:
		return fmt.Errorf("heap_headroom=%s, expected 4MiB to 4GiB", n.HeapHeadroom)
	case n.MaxConnections < 1:
		return fmt.Errorf("max_connections=%d, expected at least 1", n.MaxConnections)
	case n.Raft.ElectionTimeout.Duration < minElectionTimeout:
		return fmt.Errorf("raft.election_timeout=%s, expected at least %s", n.Raft.ElectionTimeout, minElectionTimeout)
	case n.Raft.RetainedLogSize < 64*KiB:
		return fmt.Errorf("raft.retained_log_size=%s, expected at least 64KiB", n.Raft.RetainedLogSize)
	case n.Raft.SegmentSize < 64*KiB || n.Raft.SegmentSize > GiB:
		return fmt.Errorf("raft.segment_size=%s, expected 64KiB to 1GiB", n.Raft.SegmentSize)
	case n.Vault.BacklogBudget != 0 && n.Vault.BacklogBudget < MiB:
		return fmt.Errorf("vault.backlog_budget=%s, expected 0 or at least 1MiB", n.Vault.BacklogBudget)
	case n.Store.MinimumFreeSpace != 0 && n.Store.MinimumFreeSpace < MiB:
		return fmt.Errorf("store.minimum_free_space=%s, expected 0 or at least 1MiB", n.Store.MinimumFreeSpace)
	case n.Vault.MinimumRestoreRate != 0 && n.Vault.MinimumRestoreRate < 16*MiB:
		return fmt.Errorf("vault.minimum_restore_rate=%s, expected 0 or at least 16MiB", n.Vault.MinimumRestoreRate)
	case n.Raft.SnapshotRate < 64*KiB:
		return fmt.Errorf("raft.snapshot_rate=%s, expected at least 64KiB", n.Raft.SnapshotRate)
	case n.Lease.Margin.Duration <= clock.MaxSkew:
		return fmt.Errorf("lease.margin=%s, expected more than the tolerated clock skew of %s", n.Lease.Margin, clock.MaxSkew)
	case n.Lease.MaxHolders < 1:
		return fmt.Errorf("lease.max_holders=%d, expected at least 1", n.Lease.MaxHolders)
	case n.Gateway.IndexMemoryLimit != 0 && n.Gateway.IndexMemoryLimit < minIndexMemoryLimit:
		return fmt.Errorf("gateway.index_memory_limit=%s, expected 0 or at least %s", n.Gateway.IndexMemoryLimit, minIndexMemoryLimit)
	case n.Store.BlockCacheSize < MiB:
		return fmt.Errorf("store.block_cache_size=%s, expected at least 1MiB", n.Store.BlockCacheSize)
	case n.Store.MemtableSize < 256*KiB || n.Store.MemtableSize > GiB:
		return fmt.Errorf("store.memtable_size=%s, expected 256KiB to 1GiB", n.Store.MemtableSize)
	case n.Store.FlushInterval.Duration < 10*time.Millisecond:
		return fmt.Errorf("store.flush_interval=%s, expected at least 10ms", n.Store.FlushInterval)
	case n.Store.MaxTokenLifetime.Duration < time.Second:
		return fmt.Errorf("store.max_token_lifetime=%s, expected at least 1s", n.Store.MaxTokenLifetime)
	case n.Testing.WatermarkLag.Duration < 0 || n.Testing.WatermarkLag.Duration > 0 && !n.Testing.FaultInjection:
		return fmt.Errorf("testing.watermark_lag=%s, expected none, or a positive duration with testing.fault_injection=true", n.Testing.WatermarkLag)
	case n.Testing.ClockOffsetSeconds != 0 && !n.Testing.FaultInjection:
		return fmt.Errorf("testing.clock_offset_seconds=%d requires testing.fault_injection=true", n.Testing.ClockOffsetSeconds)
	case n.Vault.Expected && n.HasRole(RoleStore) && n.TLS.VaultCAFile == "":
		return errors.New("vault.expected=true requires tls.vault_ca_file")
	}
	return nil
}
