package tests

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/clock"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/setup"
)

const dividedCopyName = "divided"

func TestRestoreFromCopyThatIsDividedOverTwoNodes(t *testing.T) {
	const accountCount = 100
	c := startRestoreCluster(t, devcluster.Options{})
	c.vaultRunner.environment = []string{"TESSALY_VAULT_CONFIG=" + c.startDividedCopy()}
	target := c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBulkName(index)} })
	c.waitForArchive(target)
	c.writeInBulk(accountCount, func(index int) client.Operation { return client.DeleteAccount{Name: formatBulkName(index)} })

	expected := restoreCounts{AccountsRecreated: accountCount}
	require.Equal(t, expected, c.vaultRunner.runRestoreCommand(exitSuccess, "plan", "--prefix", "app/", "--to", formatTime(target)).restoreCounts)
	require.Len(t, c.vaultRunner.listEvents("--prefix", "app/", "--operation", "delete_account"), accountCount)
	diffPath := filepath.Join(t.TempDir(), "diff.jsonl")
	c.vaultRunner.runText(exitSuccess, "restore", "plan", "--prefix", "app/", "--to", formatTime(target), "--diff-file", diffPath)
	diff, err := os.ReadFile(diffPath)
	require.NoError(t, err)
	require.Len(t, decodeLines[diffOutput](t, string(diff)), accountCount)
	require.Contains(t, c.vaultRunner.runJSON(exitFailure, "restore", "plan", "--prefix", "app/", "--to", "1h ago").Error.Message, "restorable intervals")
	require.Equal(t, expected, c.vaultRunner.runRestoreCommand(exitSuccess, "approve", c.openRestore("app/", target), "--wait").restoreCounts)
	require.Len(t, c.listAccountNames("app/"), accountCount)
}

// startDividedCopy runs a further copy as two nodes in this process, and returns a profile with only the first.
func (c *restoreCluster) startDividedCopy() (profilePath string) {
	directory := setup.Directory(c.Directory())
	authority, err := pki.LoadAuthority(directory.CAFile(), directory.CAKeyFile())
	require.NoError(c.t, err)
	members := []setup.Member{
		{Name: "first", Zone: dividedCopyName, Address: loopbacktest.ReserveAddress(c.t)},
		{Name: "second", Zone: dividedCopyName, Address: loopbacktest.ReserveAddress(c.t)},
	}
	for _, member := range members {
		nodeConfig, err := setup.LoadConfig(directory.NodeConfigFile("vault-a"))
		require.NoError(c.t, err)
		nodeDirectory := c.t.TempDir()
		nodeConfig.Name, nodeConfig.Nodes, nodeConfig.DataDirectory, nodeConfig.Storage = member.Name, members, filepath.Join(nodeDirectory, "data"), setup.Storage{}
		nodeConfig.Listen = setup.Listen{GRPCAddress: member.Address, HTTPAddress: "127.0.0.1:0"}
		nodeConfig.TLS.CertificateFile, nodeConfig.TLS.KeyFile = filepath.Join(nodeDirectory, "node.crt"), filepath.Join(nodeDirectory, "node.key")
		pair, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleVaultNode, Name: member.Name, Copy: dividedCopyName}, Hosts: []string{"127.0.0.1"}})
		require.NoError(c.t, err)
		require.NoError(c.t, pair.WriteFiles(nodeConfig.TLS.CertificateFile, nodeConfig.TLS.KeyFile))
		c.runVaultNode(nodeConfig)
	}
	profile, err := config.LoadProfile(c.VaultClientConfigFile())
	require.NoError(c.t, err)
	profile.Endpoints, profilePath = []config.Endpoint{{Address: members[0].Address, Zone: dividedCopyName}}, filepath.Join(c.t.TempDir(), "profile.toml")
	require.NoError(c.t, config.Write(profilePath, profile))
	return profilePath
}

func (c *restoreCluster) runVaultNode(nodeConfig *setup.Config) {
	ctx, cancel := context.WithCancel(c.ctx)
	server, err := vault.Open(ctx, nodeConfig, new(clock.Clock), slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	result := make(chan error, 1)
	go func() { result <- server.Run(ctx) }()
	c.t.Cleanup(func() {
		cancel()
		require.NoError(c.t, <-result)
	})
}
