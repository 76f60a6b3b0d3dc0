package tests

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/devtools/verify/workload"
)

const (
	// releaseDirectory has one archive for each release. TestGenerateReleasedData writes them.
	releaseDirectory = "testdata/releases"
	// releasedDataFile is the description in an archive. The other files are the nodes' data directories and keyrings.
	releasedDataFile = "description.json"
	// releasedPrefix starts every account name in an archive.
	releasedPrefix = "released/"
	// releasedTokenTTL keeps an archive's tokens unexpired.
	releasedTokenTTL = 50 * 365 * 24 * time.Hour
)

// uncheckedArchives are those whose releases did not check their images.
var uncheckedArchives = []string{"67ce6ce.tar.zst", "3c33107.tar.zst"}

// releasedData describes the cluster in an archive, as the released binary reported it before every node was killed.
//
// An archive stays usable in later years. It has no certificate, its tokens last for releasedTokenTTL, a legal hold
// keeps its history, and the model accepts the sweep of deleted accounts.
type releasedData struct {
	ClusterID  string
	ShardCount int
	Model      *registryModel
	// Intervals are the restorable times, up to the opening of the jobs.
	Intervals []restorableInterval
	// ApprovedJob was approved, and the released binary may have been unable to finish it. UnapprovedJob was only opened.
	ApprovedJob, UnapprovedJob releasedJob
	// UnissuedTokenID was revoked before its issuance on UnissuedAccount.
	UnissuedTokenID, UnissuedAccount string
	// WildcardTokenIDs are like UnissuedTokenID, but were revoked by the SHA-256 of their secrets.
	WildcardTokenIDs []string
	// AdminTokenID names a token that may read.
	AdminTokenID string
	Policy       vaultPolicy
	// TombstoneSecrets were revoked without an import.
	TombstoneSecrets []string
}

type restorableInterval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

type releasedJob struct {
	ID, Prefix string
	TargetTime time.Time
}

type vaultPolicy struct {
	RetentionDays float64  `json:"retention_days"`
	LegalHolds    []string `json:"legal_holds"`
}

// TestReleasedDataOpensWhole starts the current code on the disks of each release.
func TestReleasedDataOpensWhole(t *testing.T) {
	archives, err := fs.Glob(os.DirFS(releaseDirectory), "*.tar.zst")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	runLongSubtests(t, archives, func(t *testing.T, archive string) {
		c, data := startFromArchive(t, filepath.Join(releaseDirectory, archive))
		gateways := c.openGatewayClients()

		job := c.runner.runRestoreCommand(exitSuccess, "status", data.ApprovedJob.ID, "--wait")
		c.model.applyRestore(data.ApprovedJob.Prefix, data.ApprovedJob.TargetTime, job.CloseTime)
		c.requireModelledContent("after the upgrade", gateways...)
		job = c.runner.runRestoreCommand(exitSuccess, "approve", data.UnapprovedJob.ID, "--wait", "--yes", "--allow-unchecked-image")
		c.model.applyRestore(data.UnapprovedJob.Prefix, data.UnapprovedJob.TargetTime, job.CloseTime)
		c.requireModelledContent("after the approval of the open job", c.operator)

		for _, id := range append(data.WildcardTokenIDs, data.UnissuedTokenID) {
			_, err := c.operator.Write(c.ctx, client.IssueToken{Account: data.UnissuedAccount, TokenID: id})
			require.Equal(t, client.OutcomeRejected, client.OutcomeOf(err), "issuance of the revoked token_id=%s", id)
		}
		admin := c.openClient(func(options *client.Options) {
			options.TLS.Certificates, options.TLS.GetClientCertificate = nil, nil
			options.AdminToken = c.model.Issued[data.AdminTokenID].Secret
		})
		_, err := admin.GetAccount(c.ctx, data.UnissuedAccount)
		require.NoError(t, err, "read with an admin token")
		c.requireReleasedImports(data)

		c.waitForArchive(job.CloseTime)
		c.requireReleasedVaultStatus(data)
		c.requireEverySecond(data.Intervals, 1)
		c.requireUnverifiedHistory(slices.Contains(uncheckedArchives, archive))
		c.runVaultCommand(exitSuccess, "verify")

		c.migrateToIndexFiles(data.Intervals)

		// Whatever the upgrade has migrated, or written next to the old formats, must open too.
		names := devcluster.ListNames(c.Manifest().Nodes)
		require.NoError(t, c.KillNodes(names...))
		c.startVaultNodes(names...)
		c.requireModelledContent("after a crash", gateways...)
	})
}

// requireReleasedImports requires that every tombstone and every alias still refuses an import.
func (c *modelCluster) requireReleasedImports(data *releasedData) {
	for _, secret := range data.TombstoneSecrets {
		c.requireImport(client.ImportRevoked, describeImport(data.UnissuedAccount, secret))
		c.requireInvalid(secret, client.InvalidRevoked)
	}
	for id, issued := range c.model.Issued {
		if issued.IsImported {
			require.ErrorContains(c.t, c.importToken(describeImport(data.UnissuedAccount, issued.Secret)).Err, "already imported as token_id="+id)
		}
	}
}

// startFromArchive starts a cluster on the archive's disks, with new certificates, addresses and runtime directories.
func startFromArchive(t *testing.T, archive string) (*modelCluster, *releasedData) {
	acquireClusterSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), longTestTimeout)
	t.Cleanup(cancel)
	files, data := readArchive(t, archive), new(releasedData)
	require.NoError(t, json.Unmarshal(files[releasedDataFile], data))

	directory, err := os.MkdirTemp("", "tessaly-")
	require.NoError(t, err)
	options := devcluster.Options{
		Directory: directory, ShardCount: data.ShardCount, ZoneRTT: devcluster.DefaultZoneRTT,
		ConfigOverrides:      map[string]any{"store.max_token_lifetime": (releasedTokenTTL + time.Hour).String()},
		VaultConfigOverrides: map[string]any{"flush_interval": "50ms"},
	}
	cluster, err := devcluster.Provision(options, data.ClusterID)
	require.NoError(t, err)
	t.Cleanup(func() { inspectAndDestroy(t, cluster) })
	writeArchiveFiles(t, directory, files)
	started, err := devcluster.Up(ctx, options)
	require.NoError(t, err)
	return newModelCluster(&testCluster{Cluster: started, t: t, ctx: ctx}, data.Model), data
}

func writeArchiveFiles(t *testing.T, directory string, files map[string][]byte) {
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func newModelCluster(base *testCluster, model *registryModel) *modelCluster {
	base.operator = base.openClient(func(*client.Options) {})
	return &modelCluster{restoreCluster: newRestoreCluster(base), model: model}
}

// readArchive returns the content of each file by its relative path.
func readArchive(t *testing.T, archive string) map[string][]byte {
	compressed, err := os.ReadFile(archive)
	require.NoError(t, err)
	decoder, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer decoder.Close()
	files, reader := map[string][]byte{}, tar.NewReader(decoder)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		require.NoError(t, err)
		require.True(t, fs.ValidPath(header.Name), "path=%q", header.Name)
		files[header.Name], err = io.ReadAll(reader)
		require.NoError(t, err)
	}
}

// releasedCopyStatus holds the fields of a copy in `tessaly vault status` that an upgrade must preserve.
type releasedCopyStatus struct {
	Copy                string               `json:"copy"`
	RestorableIntervals []restorableInterval `json:"restorable_intervals"`
	UnverifiedIntervals []restorableInterval `json:"unverified_intervals"`
	Alarms              []alarmReport        `json:"alarms"`
	Shards              []vaultPolicy        `json:"shards"`
}

func (c *modelCluster) listCopyStatuses() []releasedCopyStatus {
	var status struct {
		Copies []releasedCopyStatus `json:"copies"`
	}
	c.vaultRunner.decodeJSON(&status, exitSuccess, "--timeout", "1m", "vault", "status")
	require.Len(c.t, status.Copies, len(devcluster.Zones))
	return status.Copies
}

func (c *modelCluster) requireReleasedVaultStatus(data *releasedData) {
	for _, status := range c.listCopyStatuses() {
		require.Equal(c.t, slices.Repeat([]vaultPolicy{data.Policy}, data.ShardCount), status.Shards, "copy=%s", status.Copy)
		for _, alarm := range status.Alarms {
			// A node that starts over an hour after its last manifest asks for a confirmation of its clock.
			require.Equal(c.t, "clock_unconfirmed", alarm.Type, "copy=%s: %s", status.Copy, alarm.Message)
		}
		for _, expected := range data.Intervals {
			require.True(c.t, slices.ContainsFunc(status.RestorableIntervals, func(actual restorableInterval) bool {
				return !actual.Start.After(expected.Start) && !actual.End.Before(expected.End)
			}), "copy=%s: restorable_intervals=%v, expected to include %v", status.Copy, status.RestorableIntervals, expected)
		}
	}
}

// requireUnverifiedHistory checks whether the history after the archive's recovery is reported as unverified. If it is, a restore
// must refuse it by default, and accept the history since the upgrade.
func (c *modelCluster) requireUnverifiedHistory(isExpected bool) {
	statuses := c.listCopyStatuses()
	for _, status := range statuses {
		require.Equal(c.t, isExpected, len(status.UnverifiedIntervals) > 0, "copy=%s", status.Copy)
	}
	planRestore := func(target time.Time) (string, error) {
		output, err := c.vaultRunner.buildCommand("restore", "plan", "--prefix", releasedPrefix, "--to", formatTime(target)).CombinedOutput()
		return string(output), err
	}
	for index, interval := range statuses[0].UnverifiedIntervals {
		// Each copy takes its image at a position of its own, and a plan uses any copy that has a checked one.
		for _, status := range statuses {
			if end := status.UnverifiedIntervals[index].End; end.Before(interval.End) {
				interval.End = end
			}
		}
		output, err := planRestore(interval.Start.Add(interval.End.Sub(interval.Start) / 2))
		require.Error(c.t, err, output)
		require.Contains(c.t, output, "--allow-unchecked-image")
	}
	c.waitUntil(func() error {
		output, err := planRestore(time.Now())
		return expectTrue(err == nil, "output=%s", output)
	})
}

// requireEverySecond compares each copy's plan for every second of intervals with the model. It then restores to
// every restorePeriod-th of them, unless the model expects no change.
func (c *modelCluster) requireEverySecond(intervals []restorableInterval, restorePeriod int) {
	target, err := workload.LoadTarget(c.ClientConfigFile(), c.VaultClientConfigFile())
	require.NoError(c.t, err)
	copies := map[string]vaultv1.RestoreServiceClient{}
	for _, endpoint := range target.VaultCopies {
		connection, err := grpc.NewClient(endpoint.Address, grpc.WithTransportCredentials(credentials.NewTLS(target.VaultTLS)))
		require.NoError(c.t, err)
		defer connection.Close()
		copies[endpoint.Name] = vaultv1.NewRestoreServiceClient(connection)
	}
	var instants []time.Time
	for _, interval := range intervals {
		for instant := interval.Start; instant.Before(interval.End); instant = instant.Add(time.Second).Truncate(time.Second) {
			instants = append(instants, instant)
		}
		instants = append(instants, interval.End)
	}
	// The oldest state is empty, so the second restore recreates every record.
	slices.Reverse(instants[1:])
	for index, instant := range instants {
		changes := c.model.listRestoreChanges(releasedPrefix, instant)
		specification := client.Restore{Range: client.KeyRange{Prefix: releasedPrefix}, TargetTime: instant}.BuildSpecification()
		for name, restores := range copies {
			plan, err := callUntilAnswered(c.testCluster, func() (*vaultv1.RestorePlan, error) {
				return restores.PlanRestore(c.ctx, &vaultv1.PlanRestoreRequest{Specification: specification, AllowUncheckedImage: true})
			})
			require.NoError(c.t, err, "copy=%s, target_time=%s", name, formatTime(instant))
			report := plan.GetChanges()
			require.Equal(c.t, c.model.countAccountChanges(changes),
				[3]uint64{report.GetAccountsRecreated(), report.GetAccountsReverted(), report.GetAccountsRemoved()},
				"copy=%s, target_time=%s: accounts to recreate, revert and remove", name, formatTime(instant))
		}
		if len(changes) > 0 && index%restorePeriod == 0 {
			c.model.applyRestore(releasedPrefix, instant, c.restorePrefix(releasedPrefix, instant, "--allow-unchecked-image").CloseTime)
			c.requireModelledContent("after the restore to "+formatTime(instant), c.operator)
		}
	}
}

// countAccountChanges returns how many accounts changes recreate, revert and remove.
func (m *registryModel) countAccountChanges(changes []recordChange) (counts [3]uint64) {
	state := m.getState()
	for _, change := range changes {
		current, exists := state[change.Key]
		switch _, isToken := m.Issued[change.Key]; {
		case isToken:
		case change.Record == nil:
			counts[2]++
		case !exists:
			counts[0]++
		case current.UID != change.Record.UID:
			counts[0]++
			counts[2]++
		default:
			counts[1]++
		}
	}
	return counts
}
