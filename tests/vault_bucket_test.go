//go:build integration

package tests

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
)

// The bucket's root overwrites and deletes every key, the stores truncate, and every vault node loses its disk.
func TestRestoreFromABucketWithHiddenObjects(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	bucket, overrides := server.CreateBucket(t), buildShortLogOverrides()
	c := startRestoreCluster(t, devcluster.Options{ShardCount: 1, ConfigOverrides: overrides, VaultConfigOverrides: map[string]any{
		"storage.s3": map[string]any{"endpoint": server.Endpoint, "region": objectstoretest.Region, "bucket": bucket, "credentials_file": server.CredentialsFile},
	}})
	i := c.prepareIncident()
	c.waitForArchive(c.causeIncident(i))
	c.truncateLogs()
	require.NoError(t, c.StopNodes(c.listVaultNodes()...))

	objectCount := 0
	for object := range server.Client.ListObjectsIter(c.ctx, bucket, minio.ListObjectsOptions{Recursive: true}) {
		require.NoError(t, object.Err)
		_, err := server.Client.PutObject(c.ctx, bucket, object.Key, strings.NewReader("forged"), 6, minio.PutObjectOptions{})
		require.NoError(t, err)
		if objectCount++; objectCount%2 == 0 {
			require.NoError(t, server.Client.RemoveObject(c.ctx, bucket, object.Key, minio.RemoveObjectOptions{}))
		}
	}
	require.GreaterOrEqual(t, objectCount, 3*len(devcluster.Zones))
	for _, node := range c.ListNodes(devcluster.RoleVault) {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	c.startVaultNodes(c.listVaultNodes()...)
	c.restoreIncident(i)
	c.runVaultCommand(exitSuccess, "verify")
}

func TestVerificationReportsACopyWhoseBucketHasStalled(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	target, err := url.Parse(server.Endpoint)
	require.NoError(t, err)
	var isStalled atomic.Bool
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A copy's keys, and the prefixes of its listings, have its zone.
		if isStalled.Load() && strings.Contains(request.RequestURI, devcluster.Zones[0]) {
			<-t.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1, VaultConfigOverrides: map[string]any{"storage.s3": map[string]any{
		"endpoint": proxy.URL, "region": objectstoretest.Region, "bucket": server.CreateBucket(t), "credentials_file": server.CredentialsFile,
	}}})
	c.waitForCompleteHistory(c.commitWrite(client.CreateAccount{Name: ledgerAccount}).CommitTime)

	isStalled.Store(true)
	output, err := c.vaultRunner.buildCommand("vault", "verify").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "may have stalled")
	require.Contains(t, string(output), "0 damaged objects")
	require.NoError(t, c.KillNodes(c.listVaultNodes()...))
}
