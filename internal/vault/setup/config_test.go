package setup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/setup"
)

func createValidConfig() setup.Config {
	node := setup.DefaultConfig()
	node.Name, node.Nodes = "a1", []setup.Member{{Name: "a1", Zone: "a", Address: "127.0.0.1:7500"}}
	node.Listen, node.Stores = setup.Listen{GRPCAddress: "127.0.0.1:7500", HTTPAddress: "127.0.0.1:7501"}, map[string]string{"a": "127.0.0.1:7402"}
	return node
}

func TestConfigValidationNamesTheKey(t *testing.T) {
	bucket := setup.S3Storage{Endpoint: "http://storage.invalid", Region: "region", Bucket: "bucket", CredentialsFile: "credentials"}
	for expected, change := range map[string]func(*setup.Config){
		"retention=312h":      func(c *setup.Config) { c.Retention.Duration = 13 * 24 * time.Hour },
		"flush_interval=1m":   func(c *setup.Config) { c.FlushInterval.Duration = time.Minute },
		"verify_interval=0s":  func(c *setup.Config) { c.VerifyInterval.Duration = 0 },
		"maintenance_rate=0":  func(c *setup.Config) { c.MaintenanceRate = 0 },
		"is not among nodes":  func(c *setup.Config) { c.Name = "other" },
		"appears twice":       func(c *setup.Config) { c.Nodes = append(c.Nodes, c.Nodes[0]) },
		"seeds=":              func(c *setup.Config) { c.Seeds = []string{"no-port"} },
		"stores are empty":    func(c *setup.Config) { c.Stores = nil },
		"storage.s3.endpoint": func(c *setup.Config) { c.Storage.S3 = bucket },
		"storage.s3.region":   func(c *setup.Config) { c.Storage.S3.Bucket = "bucket" },
		"are both set":        func(c *setup.Config) { c.Storage = setup.Storage{Directory: "objects", S3: bucket} },
	} {
		node := createValidConfig()
		require.NoError(t, node.Validate())
		change(&node)
		require.ErrorContains(t, node.Validate(), expected)
	}
}
