//go:build integration

package vault_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault"
	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
	"github.com/tessaly/registry/internal/vault/retention"
	"github.com/tessaly/registry/internal/vault/setup"
)

func createBucketStorage(t *testing.T, server *objectstoretest.MinIO) setup.S3Storage {
	return setup.S3Storage{Endpoint: server.Endpoint, Region: objectstoretest.Region, Bucket: server.CreateBucket(t), CredentialsFile: server.CredentialsFile}
}

// startOnlyCopy returns a running node a1 with three finalized segments of each shard. No store has those of shard 0.
func startOnlyCopy(t *testing.T, storage setup.S3Storage) *harness {
	h := prepareHarness(t, testShardCount, "a1")
	h.clock.Jump(time.Since(h.clock.Now()))
	h.configs["a1"].Storage.S3 = storage
	h.start("a1")
	for range 3 {
		h.writeSegment(10, "a1")
	}
	h.cluster.Truncate(0)
	return h
}

// readObjects returns the content of each object of node a1, by name.
func (h *harness) readObjects() map[string][]byte {
	store, err := h.configs["a1"].OpenObjectStore(h.Context())
	require.NoError(h, err)
	contents := map[string][]byte{}
	require.NoError(h, store.List(h.Context(), "", "", func(name string) bool {
		object, size, err := store.Stat(h.Context(), objectstore.Object{Name: name})
		require.NoError(h, err)
		contents[name] = make([]byte, size)
		require.NoError(h, store.ReadAt(h.Context(), object, contents[name], 0))
		return true
	}))
	return contents
}

func TestMovedObjectsAreReadLockedAndHeld(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	for name, test := range map[string]struct {
		source                             setup.S3Storage
		isNewMachine, hasWrongFirstVersion bool
	}{
		"Directory":         {},
		"Bucket":            {source: createBucketStorage(t, server)},
		"NewMachine":        {source: createBucketStorage(t, server), isNewMachine: true},
		"WrongFirstVersion": {source: createBucketStorage(t, server), hasWrongFirstVersion: true},
	} {
		t.Run(name, func(t *testing.T) {
			h, destination := startOnlyCopy(t, test.source), createBucketStorage(t, server)
			h.stops["a1"]()
			for name, content := range h.readObjects() {
				versions := [][]byte{content}
				if test.hasWrongFirstVersion {
					versions = [][]byte{make([]byte, len(content)), content}
				}
				for _, version := range versions {
					_, err := server.Client.PutObject(t.Context(), destination.Bucket, "a/"+name, bytes.NewReader(version), int64(len(version)), minio.PutObjectOptions{})
					require.NoError(t, err)
				}
			}
			if h.configs["a1"].Storage.S3 = destination; test.isNewMachine {
				require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))
			}
			h.start("a1")
			h.writeSegment(10, "a1")
			online, offline := h.countDamage("a1")
			require.Zero(t, online+offline)
			h.waitUntilArchived("a1")
			_, err := h.getClient("a1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
			require.NoError(t, err)
			waitUntilLockedAndHeld(t, server.Client, destination.Bucket)
		})
	}
}

// copyObjects stops node a1, and gives it a destination that has all of its objects. Those that it copies have no lock.
func (h *harness) copyObjects(client *minio.Client, destination setup.S3Storage) {
	h.stops["a1"]()
	for name, content := range h.readObjects() {
		if _, err := client.StatObject(h.Context(), destination.Bucket, "a/"+name, minio.StatObjectOptions{}); err != nil {
			_, err := client.PutObject(h.Context(), destination.Bucket, "a/"+name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
			require.NoError(h, err)
		}
	}
	h.configs["a1"].Storage.S3 = destination
}

func (h *harness) countUnlockedObjects() (count int64) {
	response, err := vault.VerifyOffline(h.Context(), h.configs["a1"])
	require.NoError(h, err)
	for _, shard := range response.GetShards() {
		count += shard.GetUnlockedObjectCount()
	}
	return count
}

func TestObjectsThatAreCopiedIntoABucketWithOlderOnesAreLocked(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	original := createBucketStorage(t, server)
	h := startOnlyCopy(t, original)
	require.Zero(t, h.countUnlockedObjects())
	h.copyObjects(server.Client, createBucketStorage(t, server))
	h.start("a1")
	h.writeSegment(10, "a1")
	h.copyObjects(server.Client, original)
	require.Positive(t, h.countUnlockedObjects())

	h.start("a1")
	h.waitUntilArchived("a1")
	_, err := h.getClient("a1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case"})
	require.NoError(t, err)
	waitUntilLockedAndHeld(t, server.Client, original.Bucket)
	require.Zero(t, h.countUnlockedObjects())
}

func waitUntilLockedAndHeld(t *testing.T, client *minio.Client, bucket string) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		for object := range client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
			require.NoError(collector, object.Err)
			mode, lockTime, err := client.GetObjectRetention(t.Context(), bucket, object.Key, "")
			require.NoError(collector, err, "key=%s", object.Key)
			require.Equal(collector, minio.Compliance, *mode)
			require.Greater(collector, time.Until(*lockTime), retention.Minimum)
			hold, err := client.GetObjectLegalHold(t.Context(), bucket, object.Key, minio.GetObjectLegalHoldOptions{})
			require.NoError(collector, err, "key=%s", object.Key)
			require.Equal(collector, minio.LegalHoldEnabled, *hold)
		}
	}, waitTimeout, 50*time.Millisecond)
}

func TestFailedDownloadIsAnOpenGapUntilItSucceeds(t *testing.T) {
	// The client's own repeats of a 5xx response would take seconds for each read.
	defer func(retryCount int) { minio.MaxRetry = retryCount }(minio.MaxRetry)
	minio.MaxRetry = 1
	server := objectstoretest.StartMinIO(t)
	target, err := url.Parse(server.Endpoint)
	require.NoError(t, err)
	respondWithError := func(statusCode int, code string) func(http.ResponseWriter) {
		return func(writer http.ResponseWriter) {
			http.Error(writer, fmt.Sprintf("<Error><Code>%s</Code></Error>", code), statusCode)
		}
	}
	for name, failDownload := range map[string]func(http.ResponseWriter){
		"SlowDownRead":     respondWithError(http.StatusServiceUnavailable, "SlowDownRead"),
		"AccessDenied":     respondWithError(http.StatusForbidden, "AccessDenied"),
		"NoSuchVersion":    respondWithError(http.StatusNotFound, "NoSuchVersion"),
		"InvalidRange":     respondWithError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange"),
		"ClosedConnection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			forwarder := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				isDownload := request.Header.Get("Range") != ""
				if isFailing.Load() && isDownload && strings.Contains(request.URL.Path, "shard-0000/segments/") {
					failDownload(writer)
				} else {
					forwarder.ServeHTTP(writer, request)
				}
			}))
			t.Cleanup(proxy.Close)
			storage := createBucketStorage(t, server)
			storage.Endpoint = proxy.URL
			h := startOnlyCopy(t, storage)
			h.stops["a1"]()
			require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))

			isFailing.Store(true)
			h.start("a1")
			// The node takes a store's image only after every source has answered that it lacks the entries.
			h.waitUntil("a1", func(t assert.TestingT, status *vaultv1.GetStatusResponse) {
				assert.NotEmpty(t, status.GetRestorableIntervals())
			})
			h.waitUntilArchived("a1", gap{0, entriesMissing, 1, 30, false})

			isFailing.Store(false)
			h.waitUntilRestorableFromStart("a1")
			online, offline := h.countDamage("a1")
			require.Zero(t, online+offline)
		})
	}
}
