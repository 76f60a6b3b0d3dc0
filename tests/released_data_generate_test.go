//go:build fixture

package tests

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

const (
	maxDocumentBytes = 1 << 20
	// maxRandomDocumentBytes keeps an archive small, because each vault copy encrypts a document with its own key.
	maxRandomDocumentBytes = 33 << 10
	maxArchiveBytes        = 4 << 20
)

// releasedDocumentSizes surround the sizes at which a document's stored form changes.
var releasedDocumentSizes = []int{0, 1, 63, 64, 65, 511, 512, 513, 1024, 4096, 32<<10 - 1, 32 << 10, 32<<10 + 1, maxDocumentBytes}

// TestGenerateReleasedData writes the archive of one release for TestReleasedDataOpensWhole:
//
//	TESSALY_RELEASE=67ce6ce TESSALY_RELEASE_BINARY=/path/to/tessaly go test -tags fixture ./tests -run TestGenerateReleasedData
//
// Servers and commands are the released binary's.
func TestGenerateReleasedData(t *testing.T) {
	release, binary := os.Getenv("TESSALY_RELEASE"), os.Getenv("TESSALY_RELEASE_BINARY")
	require.True(t, release != "" && binary != "", "set TESSALY_RELEASE and TESSALY_RELEASE_BINARY")
	c := &releaseGenerator{binary: binary, hasImports: release != "67ce6ce", random: rand.NewChaCha8([32]byte{})}
	c.start(t, filepath.Join(t.TempDir(), "cluster"), "1s")
	data := &releasedData{ClusterID: c.Manifest().ClusterID, ShardCount: testShardCount, Model: c.model}
	c.waitForCompleteHistory(time.Now())
	c.runVaultCommand(exitSuccess, "hold", "add", "released")
	c.runVaultCommand(exitSuccess, "retention", "extend", "--days", "30", "--yes")

	// The first epoch, which a forced recovery ends.
	c.writeEveryKind(releasedPrefix + "first-epoch/")
	c.writeImports(releasedPrefix+"first-epoch/imported/", data)
	c.waitForArchive(time.Now())
	c.replaceDisks("a1", "b1")
	c.waitUntilLost(testShardCount)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force")
	c.vaultRunner.runRecoveryCommand(exitSuccess, "approve")
	c.acceptLoss(c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait"))
	c.waitForNextSecond()

	// State that the shutdown flushes, and segments that it seals.
	c.writeEveryKind(releasedPrefix + "flushed/")
	c.writeImports(releasedPrefix+"flushed/imported/", data)
	c.writeDocuments(releasedPrefix+"documents/", releasedDocumentSizes)
	c.writeFinishedJob(releasedPrefix + "restored/")
	c.waitForArchive(time.Now())
	require.NoError(t, c.Down())
	c.start(t, c.Directory(), "1h")

	// The tail exists only in the Raft logs and in open segments. One copy lacks its end.
	c.writeEveryKind(releasedPrefix + "tail/")
	c.writeImports(releasedPrefix+"tail/imported/", data)
	c.writeDocuments(releasedPrefix+"tail-documents/", []int{64, 1024, 32 << 10})
	data.ApprovedJob, data.UnapprovedJob = c.damageDocuments(releasedPrefix+"documents/"), c.damageDocuments(releasedPrefix+"tail-documents/")
	c.writeCredentials(data)
	if c.hasImports && release != "3c33107" {
		c.writeLevel4Rows(data)
	}
	c.waitForNextSecond()
	end := time.Now()
	c.waitForArchive(end)
	status := c.listCopyStatuses()[0]
	data.Intervals, data.Policy = status.RestorableIntervals, status.Shards[0]
	data.Intervals[len(data.Intervals)-1].End = end
	c.requireModelledContent("before the jobs", c.openGatewayClients()...)
	c.openJobs(data)
	require.NoError(t, c.KillNodes("vault-c"))
	c.writeEveryKind(releasedPrefix + "last/")
	require.NoError(t, c.KillNodes(devcluster.ListNames(c.Manifest().Nodes)...))
	c.writeArchive(filepath.Join(releaseDirectory, release+".tar.zst"), data)
}

type releaseGenerator struct {
	*modelCluster
	binary     string
	hasImports bool
	random     *rand.ChaCha8
}

// start creates or restarts the cluster with the released binary, which may not know the current configuration keys.
func (c *releaseGenerator) start(t *testing.T, directory, flushInterval string) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	output, err := exec.CommandContext(ctx, c.binary, "dev", "up", "--dir", directory, "--shards", fmt.Sprint(testShardCount),
		"--set", "store.flush_interval="+flushInterval, "--set", "store.max_token_lifetime="+(releasedTokenTTL+time.Hour).String(),
		"--set", "raft.segment_size=256KiB", "--set", "raft.retained_log_size=64KiB").CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster, err := devcluster.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	model := newRegistryModel()
	if c.modelCluster != nil {
		model = c.model
	}
	c.modelCluster = newModelCluster(&testCluster{Cluster: cluster, t: t, ctx: ctx}, model)
	c.runner.binary, c.liveRunner.binary, c.vaultRunner.binary = c.binary, c.binary, c.binary
}

// waitForNextSecond separates two states, so that each is the state of a restorable second.
func (c *releaseGenerator) waitForNextSecond() {
	time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Second)) + pollInterval)
}

// generateDocuments returns documents of one size: constant, JSON, and random as far as the archive's size permits.
func (c *releaseGenerator) generateDocuments(size int) [][]byte {
	var text bytes.Buffer
	for salt := c.random.Uint64() % 1000; text.Len() < size; {
		fmt.Fprintf(&text, `{"owner":"team-%d","environment":"production","labels":{"tier":"backend-%d"}},`, salt, text.Len()>>12)
	}
	random := make([]byte, size)
	_, _ = c.random.Read(random[:min(size, maxRandomDocumentBytes)]) // It never fails.
	return [][]byte{bytes.Repeat([]byte{byte(c.random.Uint64())}, size), text.Bytes()[:size], random}
}

func (c *releaseGenerator) generateJSON() []byte { return c.generateDocuments(700)[1] }

func (c *releaseGenerator) issueToken(account string) string {
	return c.writeModelled(client.IssueToken{Account: account, TTL: releasedTokenTTL, Document: c.generateJSON()}).TokenID
}

// writeEveryKind creates accounts with tokens under prefix, and in the next second applies every kind of write to them.
func (c *releaseGenerator) writeEveryKind(prefix string) {
	tokens := map[string]string{}
	for _, name := range []string{
		"unchanged", "updated", "disabled", "deleted", "recreated", "revoked", "revoked-recreated", "tokens-revoked", "prefix/a", "prefix/b", "prefix0",
		"token-updated", "token-deleted", "token-revoked", "token-deleted-revoked", "token-rotated",
	} {
		c.writeModelled(client.CreateAccount{Name: prefix + name, Scopes: []string{"read", "write"}, Document: c.generateJSON()})
		c.writeModelled(client.IssueToken{Account: prefix + name, TTL: releasedTokenTTL, Scopes: []string{"write"}, Audiences: []string{name, "api"}})
		tokens[name] = c.issueToken(prefix + name)
	}
	c.writeModelled(client.CreateAccount{Name: prefix + "created-disabled", Disabled: true})
	c.waitForNextSecond()
	for _, operation := range []client.Operation{
		client.UpdateAccount{Name: prefix + "updated", Scopes: &[]string{"read", "audit"}, Document: new(c.generateJSON())},
		client.UpdateAccount{Name: prefix + "disabled", Disabled: new(true)},
		client.DeleteAccount{Name: prefix + "deleted"},
		client.DeleteAccount{Name: prefix + "recreated"}, client.CreateAccount{Name: prefix + "recreated"},
		client.RevokeAccount{Name: prefix + "revoked"},
		client.RevokeAccount{Name: prefix + "revoked-recreated"}, client.DeleteAccount{Name: prefix + "revoked-recreated"},
		client.CreateAccount{Name: prefix + "revoked-recreated"},
		client.RevokeAccountTokens{Account: prefix + "tokens-revoked"},
		client.RevokePrefix{Prefix: prefix + "prefix/"},
		client.UpdateToken{TokenID: tokens["token-updated"], Document: c.generateJSON()},
		client.DeleteToken{TokenID: tokens["token-deleted"]},
		client.RevokeToken{TokenID: tokens["token-revoked"]},
		client.DeleteToken{TokenID: tokens["token-deleted-revoked"]}, client.RevokeToken{TokenID: tokens["token-deleted-revoked"]},
		client.RotateToken{TokenID: tokens["token-rotated"], TTL: releasedTokenTTL},
	} {
		c.writeModelled(operation)
	}
	for _, name := range []string{"recreated", "revoked-recreated", "tokens-revoked", "prefix/a"} {
		c.issueToken(prefix + name)
	}
}

// writeImports imports tokens with and without an expiry under prefix, applies every kind of write to them, and adds a tombstone.
func (c *releaseGenerator) writeImports(prefix string, data *releasedData) {
	if !c.hasImports {
		return
	}
	importSecret := func(account, secret string) string {
		issuance := client.IssueToken{Account: prefix + account, TTL: releasedTokenTTL, Scopes: []string{"write"}, Audiences: []string{"api"}, Document: c.generateJSON()}
		return c.writeModelled(importToken{issuance, prefix + secret}).TokenID
	}
	for _, name := range []string{"active", "deleted", "tokens-revoked"} {
		c.writeModelled(client.CreateAccount{Name: prefix + name, Scopes: []string{"read", "write"}})
		c.writeModelled(importToken{client.IssueToken{Account: prefix + name}, prefix + name + " without an expiry"})
	}
	for _, operation := range []client.Operation{
		client.UpdateToken{TokenID: importSecret("active", "updated"), Document: c.generateJSON()},
		client.DeleteToken{TokenID: importSecret("active", "deleted")},
		client.RevokeToken{TokenID: importSecret("active", "revoked")},
		client.RotateToken{TokenID: importSecret("active", "rotated"), TTL: releasedTokenTTL},
		client.DeleteAccount{Name: prefix + "deleted"},
		client.RevokeAccountTokens{Account: prefix + "tokens-revoked"},
	} {
		c.writeModelled(operation)
	}
	c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(prefix + "tombstone")})
	data.TombstoneSecrets = append(data.TombstoneSecrets, prefix+"tombstone")
}

// writeDocuments gives an account and its token each document of each size.
func (c *releaseGenerator) writeDocuments(prefix string, sizes []int) {
	for _, size := range sizes {
		for index, document := range c.generateDocuments(size) {
			name := fmt.Sprintf("%s%d/%d", prefix, size, index)
			c.writeModelled(client.CreateAccount{Name: name, Document: document})
			c.writeModelled(client.IssueToken{Account: name, TTL: releasedTokenTTL, Document: document})
		}
	}
	c.waitForNextSecond()
}

// damageDocuments overwrites or deletes every record under prefix, and returns the job that undoes it.
func (c *releaseGenerator) damageDocuments(prefix string) releasedJob {
	job := releasedJob{Prefix: prefix, TargetTime: time.Now()}
	var deletions []client.Operation
	for key, record := range c.model.getState() {
		switch isDeleted := c.random.Uint64()%3 == 0; {
		case !strings.HasPrefix(record.Account, prefix):
		case record.IsToken && isDeleted:
			c.writeModelled(client.DeleteToken{TokenID: key})
		case record.IsToken:
			c.writeModelled(client.UpdateToken{TokenID: key, Document: []byte("damaged")})
		case isDeleted:
			deletions = append(deletions, client.DeleteAccount{Name: key})
		default:
			c.writeModelled(client.UpdateAccount{Name: key, Document: new([]byte("damaged"))})
		}
	}
	for _, deletion := range deletions {
		c.writeModelled(deletion)
	}
	return job
}

// writeFinishedJob leaves a finished and a cancelled job. Its documents are incompressible, which every release restores.
func (c *releaseGenerator) writeFinishedJob(prefix string) {
	c.writeModelled(client.CreateAccount{Name: prefix + "account", Document: c.generateDocuments(600)[2]})
	target := c.writeModelled(client.IssueToken{Account: prefix + "account", TTL: releasedTokenTTL}).CommitTime
	c.writeModelled(client.DeleteAccount{Name: prefix + "account"})
	c.liveRunner.runRestoreCommand(exitSuccess, "cancel", c.openRestore(prefix, target), "--yes")
	// The job has one step, so its close time is that of its only change unless a second begins in between.
	c.waitForArchive(time.Now())
	c.waitForNextSecond()
	job := c.restoreModelled(prefix, target)
	require.Equal(c.t, job.OpenTime.Unix(), job.CloseTime.Unix(), "the job spans two seconds; generate the archive again")
}

// writeCredentials adds an admin token, the largest account and token, an expired token and a revoked ID without a token.
func (c *releaseGenerator) writeCredentials(data *releasedData) {
	admin, adminScopes := releasedPrefix+"admin", []string{"tessaly:check", "tessaly:read:" + releasedPrefix, "tessaly:revoke", "tessaly:write"}
	c.writeModelled(client.CreateAccount{Name: admin, Scopes: append([]string{"ordinary"}, adminScopes...)})
	c.issueToken(admin)
	data.AdminTokenID = c.writeModelled(client.IssueToken{Account: admin, TTL: releasedTokenTTL, Scopes: adminScopes, RevocationsPerMinute: 77}).TokenID

	largest, values := releasedPrefix+strings.Repeat("n", 255-len(releasedPrefix)), make([]string, 64)
	for index := range values {
		values[index] = fmt.Sprintf("%0255d", index)
	}
	c.writeModelled(client.CreateAccount{Name: largest, Scopes: values})
	c.writeModelled(client.IssueToken{Account: largest, TTL: releasedTokenTTL, Scopes: values, Audiences: values[:16]})
	expiring := c.writeModelled(client.IssueToken{Account: largest, TTL: time.Second})

	data.UnissuedAccount = releasedPrefix + "tail/unchanged"
	_, data.UnissuedTokenID = client.GenerateToken(data.UnissuedAccount, time.Now().Add(releasedTokenTTL))
	c.writeModelled(client.RevokeToken{TokenID: data.UnissuedTokenID})
	time.Sleep(time.Until(c.model.Issued[expiring.TokenID].ExpireTime))
}

// writeLevel4Rows revokes a native secret by its SHA-256 before its issuance, and withdraws an admin account's scope. The other
// rows of that format level come from the prefix revocations, the recovery and the finished job.
func (c *releaseGenerator) writeLevel4Rows(data *releasedData) {
	secret, id := client.GenerateToken(data.UnissuedAccount, time.Now().Add(releasedTokenTTL))
	c.commitWrite(client.RevokeImportedToken{SHA256: client.ComputeSHA256(secret)})
	data.WildcardTokenIDs = []string{id}

	formerAdmin := releasedPrefix + "former-admin"
	c.writeModelled(client.CreateAccount{Name: formerAdmin, Scopes: []string{"ordinary", "tessaly:write"}})
	c.writeModelled(client.UpdateAccount{Name: formerAdmin, Scopes: &[]string{"ordinary"}})
}

// openJobs opens both jobs, and gives the release three seconds for the approved one.
func (c *releaseGenerator) openJobs(data *releasedData) {
	for _, job := range []*releasedJob{&data.ApprovedJob, &data.UnapprovedJob} {
		job.ID = c.openRestore(job.Prefix, job.TargetTime)
	}
	c.runner.runRestoreCommand(exitSuccess, "approve", data.ApprovedJob.ID, "--yes")
	time.Sleep(3 * time.Second)
	status, _ := c.runner.runText(exitSuccess, "restore", "status", data.ApprovedJob.ID)
	c.t.Logf("the approved job:\n%s", status)
}

func (c *releaseGenerator) writeArchive(path string, data *releasedData) {
	var archive bytes.Buffer
	encoder, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20))
	require.NoError(c.t, err)
	writer := tar.NewWriter(encoder)
	addFile := func(name string, content []byte, err error) {
		require.NoError(c.t, err)
		require.NoError(c.t, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}))
		_, err = writer.Write(content)
		require.NoError(c.t, err)
	}
	description, err := json.Marshal(data)
	addFile(releasedDataFile, description, err)
	root := os.DirFS(c.Directory())
	require.NoError(c.t, fs.WalkDir(root, "nodes", func(name string, entry fs.DirEntry, err error) error {
		if components := strings.Split(name, "/"); err == nil && !entry.IsDir() && slices.Contains([]string{"data", "keys.json"}, components[2]) {
			content, err := fs.ReadFile(root, name)
			addFile(name, content, err)
		}
		return err
	}))
	require.NoError(c.t, writer.Close())
	require.NoError(c.t, encoder.Close())
	require.NoError(c.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(c.t, os.WriteFile(path, archive.Bytes(), 0o644))
	require.LessOrEqual(c.t, archive.Len(), maxArchiveBytes)
}
