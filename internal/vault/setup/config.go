// Package setup holds what a vault node needs before it runs: its configuration, its files and its object store.
package setup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault/history"
	"github.com/tessaly/registry/internal/vault/retention"
)

const (
	minFlushInterval = 10 * time.Millisecond
	// maxFlushInterval keeps a healthy shard's lag below openGapThreshold.
	maxFlushInterval = 5 * time.Second
)

// Config configures one vault node. docs/vault.md describes every key.
type Config struct {
	// Name is one of Nodes.
	Name string `toml:"name"`
	// DataDirectory holds the index and the segments that are still open.
	DataDirectory string `toml:"data_directory" config:"path"`
	// KeysFile holds the copy's encryption and signing keys.
	KeysFile string `toml:"keys_file" config:"path"`

	Retention        config.Duration `toml:"retention"`
	ImageInterval    config.Duration `toml:"image_interval"`
	VerifyInterval   config.Duration `toml:"verify_interval"`
	FlushInterval    config.Duration `toml:"flush_interval"`
	MinimumFreeSpace config.ByteSize `toml:"minimum_free_space"`
	// FillAlarmHorizon is how long the free space must last at the last hour's rate. Zero turns that alarm off.
	FillAlarmHorizon config.Duration `toml:"fill_alarm_horizon"`
	// MaintenanceRate is in bytes per second.
	MaintenanceRate config.ByteSize `toml:"maintenance_rate"`
	// ManifestsPerIndexFile is zero for history.MaxManifestsPerIndexFile.
	ManifestsPerIndexFile int `toml:"manifests_per_index_file,omitempty"`

	Listen Listen `toml:"listen"`
	// TLS.CAFile is the live CA, which only verifies stores. TLS.VaultCAFile verifies callers.
	TLS     config.TLS `toml:"tls"`
	Storage Storage    `toml:"storage"`
	Testing Testing    `toml:"testing,omitempty"`
	// Seeds are node addresses of any stores, which the vault asks for the others while it reaches none.
	Seeds []string `toml:"seeds,omitempty"`
	// Stores maps store names to node addresses. The vault learns the other stores from these, and dials these
	// at the given address instead of the advertised one.
	Stores map[string]string `toml:"stores,omitempty"`
	// Nodes lists every vault node of every copy. Each node's file must have them in the same order.
	Nodes []Member `toml:"nodes"`

	// AcceptsLostManifests is a flag of one start, and no key of the file.
	AcceptsLostManifests bool `toml:"-"`
}

// Listen holds the HOST:PORT of a vault node's two listeners.
type Listen struct {
	GRPCAddress string `toml:"grpc_address"`
	HTTPAddress string `toml:"http_address"`
}

// Member is one vault node. The nodes of a zone form one copy, which is named after the zone. With n of them,
// the i-th owns the shards whose number modulo n is i.
type Member struct {
	Name string `toml:"name"`
	Zone string `toml:"zone"`
	// Address is where this node dials the member's gRPC listener.
	Address string `toml:"address"`
}

// DefaultConfig returns the values of the keys that a file may omit.
func DefaultConfig() Config {
	return Config{
		DataDirectory:    "data",
		KeysFile:         keysFileName,
		Retention:        config.Duration{Duration: retention.Minimum},
		ImageInterval:    config.Duration{Duration: 24 * time.Hour},
		VerifyInterval:   config.Duration{Duration: 7 * 24 * time.Hour},
		FlushInterval:    config.Duration{Duration: 500 * time.Millisecond},
		MinimumFreeSpace: config.GiB,
		FillAlarmHorizon: config.Duration{Duration: 24 * time.Hour},
		MaintenanceRate:  100 * config.MiB,
		TLS: config.TLS{
			CertificateFile: "node.crt", KeyFile: "node.key", CAFile: liveCAFileName, VaultCAFile: caFileName, DenyListFile: denyListFileName,
		},
	}
}

// LoadConfig reads a vault node's configuration.
func LoadConfig(path string) (*Config, error) {
	loaded := DefaultConfig()
	if err := config.Load(path, &loaded); err != nil {
		return nil, err
	}
	return &loaded, nil
}

// Validate implements config.Document.
func (c *Config) Validate() error {
	switch {
	case c.DataDirectory == "" || c.KeysFile == "":
		return errors.New("data_directory and keys_file must not be empty")
	case c.TLS.CertificateFile == "" || c.TLS.KeyFile == "" || c.TLS.CAFile == "" || c.TLS.VaultCAFile == "":
		return errors.New("tls.certificate_file, tls.key_file, tls.ca_file and tls.vault_ca_file must not be empty")
	case c.Retention.Duration < retention.Minimum || c.Retention.Duration > retention.Maximum:
		return fmt.Errorf("retention=%s, expected %s to %s", c.Retention, retention.Minimum, retention.Maximum)
	case c.ImageInterval.Duration < time.Hour:
		return fmt.Errorf("image_interval=%s, expected at least 1h", c.ImageInterval)
	case c.VerifyInterval.Duration < time.Hour:
		return fmt.Errorf("verify_interval=%s, expected at least 1h", c.VerifyInterval)
	case c.MaintenanceRate < config.MiB:
		return fmt.Errorf("maintenance_rate=%s, expected at least 1MiB", c.MaintenanceRate)
	case c.FlushInterval.Duration < minFlushInterval || c.FlushInterval.Duration > maxFlushInterval:
		return fmt.Errorf("flush_interval=%s, expected %s to %s", c.FlushInterval, minFlushInterval, maxFlushInterval)
	case c.ManifestsPerIndexFile < 0 || c.ManifestsPerIndexFile > history.MaxManifestsPerIndexFile:
		return fmt.Errorf("manifests_per_index_file=%d, expected 1 to %d", c.ManifestsPerIndexFile, history.MaxManifestsPerIndexFile)
	case c.MinimumFreeSpace < 0:
		return fmt.Errorf("minimum_free_space=%s, expected a size that is not negative", c.MinimumFreeSpace)
	case c.FillAlarmHorizon.Duration < 0:
		return fmt.Errorf("fill_alarm_horizon=%s, expected a duration that is not negative", c.FillAlarmHorizon)
	case len(c.Stores) == 0 && len(c.Seeds) == 0:
		return errors.New("seeds and stores are empty, expected at least one store's node address")
	}
	return cmp.Or(
		config.ValidateListenAddress("listen.grpc_address", c.Listen.GRPCAddress),
		config.ValidateListenAddress("listen.http_address", c.Listen.HTTPAddress),
		c.Storage.validate(),
		c.Testing.validate(),
		c.validateMembers(),
	)
}

func (c *Config) validateMembers() error {
	for _, address := range c.Seeds {
		if err := config.ValidateDialAddress("seeds", address); err != nil {
			return err
		}
	}
	for name, address := range c.Stores {
		if err := cmp.Or(pki.ValidateName("stores", name), config.ValidateDialAddress("stores."+name, address)); err != nil {
			return err
		}
	}
	names := map[string]bool{}
	for _, member := range c.Nodes {
		if err := cmp.Or(pki.ValidateName("nodes.name", member.Name), pki.ValidateName("nodes.zone", member.Zone),
			config.ValidateDialAddress("nodes.address", member.Address)); err != nil {
			return err
		}
		if names[member.Name] {
			return fmt.Errorf("nodes.name=%q appears twice", member.Name)
		}
		names[member.Name] = true
	}
	if !names[c.Name] {
		return fmt.Errorf("name=%q is not among nodes", c.Name)
	}
	return nil
}

// GetSelf returns this node's entry of Nodes. The configuration must be valid.
func (c *Config) GetSelf() Member {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(member Member) bool { return member.Name == c.Name })]
}

// FindOwner returns the node of the zone's copy that archives shard. The zone must have a node.
func (c *Config) FindOwner(zone string, shard uint32) Member {
	members := slices.DeleteFunc(slices.Clone(c.Nodes), func(member Member) bool { return member.Zone != zone })
	return members[int(shard)%len(members)]
}

// OwnsShard reports whether this node archives shard.
func (c *Config) OwnsShard(shard uint32) bool {
	return c.FindOwner(c.GetSelf().Zone, shard).Name == c.Name
}
