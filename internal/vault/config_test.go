package vault_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault"
)

func TestConfigValidationNamesTheKey(t *testing.T) {
	bucket := vault.S3Storage{Endpoint: "http://storage.invalid", Region: "region", Bucket: "bucket", CredentialsFile: "credentials"}
	for expected, change := range map[string]func(*vault.Config){
		"retention=312h":      func(c *vault.Config) { c.Retention.Duration = 13 * 24 * time.Hour },
		"flush_interval=1m":   func(c *vault.Config) { c.FlushInterval.Duration = time.Minute },
		"verify_interval=0s":  func(c *vault.Config) { c.VerifyInterval.Duration = 0 },
		"maintenance_rate=0":  func(c *vault.Config) { c.MaintenanceRate = 0 },
		"is not among nodes":  func(c *vault.Config) { c.Name = "other" },
		"appears twice":       func(c *vault.Config) { c.Nodes = append(c.Nodes, c.Nodes[0]) },
		"stores is empty":     func(c *vault.Config) { c.Stores = nil },
		"storage.s3.endpoint": func(c *vault.Config) { c.Storage.S3 = bucket },
		"storage.s3.region":   func(c *vault.Config) { c.Storage.S3.Bucket = "bucket" },
		"are both set":        func(c *vault.Config) { c.Storage = vault.Storage{Directory: "objects", S3: bucket} },
	} {
		node := vault.DefaultConfig()
		node.Name, node.Nodes = "a1", []vault.Member{{Name: "a1", Zone: "a", Address: "127.0.0.1:7500"}}
		node.Listen, node.Stores = vault.Listen{GRPCAddress: "127.0.0.1:7500", HTTPAddress: "127.0.0.1:7501"}, map[string]string{"a": "127.0.0.1:7402"}
		require.NoError(t, node.Validate())
		change(&node)
		require.ErrorContains(t, node.Validate(), expected)
	}
}
