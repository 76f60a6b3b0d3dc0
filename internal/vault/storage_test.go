//go:build integration

package vault_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	vaultv1 "github.com/tessaly/registry/api/tessaly/vault/v1"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
	"github.com/tessaly/registry/internal/vault/setup"
)

// TestNodeRecoversFromABucketWithHiddenObjects lets the bucket's root overwrite and delete every key, and loses
// the node's disk and the stores' log. The bucket and the keyring alone must suffice.
func TestNodeRecoversFromABucketWithHiddenObjects(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	bucket := server.CreateBucket(t)
	h := prepareHarness(t, testShardCount, "a1")
	// The server refuses a lock that ends in its own past.
	h.clock.Jump(time.Since(h.clock.Now()))
	node := h.configs["a1"]
	node.Storage.S3 = setup.S3Storage{Endpoint: server.Endpoint, Region: objectstoretest.Region, Bucket: bucket, Prefix: "vault", CredentialsFile: server.CredentialsFile}
	require.NoError(t, node.Validate())
	h.start("a1")
	h.writeSegment(50, "a1")
	h.writeSegment(50, "a1")
	h.stops["a1"]()

	objectCount := 0
	for object := range server.Client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: "vault/a/", Recursive: true}) {
		require.NoError(t, object.Err)
		_, err := server.Client.PutObject(t.Context(), bucket, object.Key, strings.NewReader("forged"), 6, minio.PutObjectOptions{})
		require.NoError(t, err)
		if objectCount++; objectCount%3 != 0 {
			require.NoError(t, server.Client.RemoveObject(t.Context(), bucket, object.Key, minio.RemoveObjectOptions{}))
		}
	}
	require.GreaterOrEqual(t, objectCount, 5*testShardCount)
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	h.cluster.Truncate(0)

	h.start("a1")
	h.write(10)
	require.Equal(t, h.getCommitTime(0, 1), h.waitUntilArchived("a1").GetShards()[0].GetRestorableIntervals()[0].GetStart().AsTime().UnixNano())
	online, offline := h.countDamage("a1")
	require.Zero(t, online+offline)
}

// The bucket's root locks the names that the next manifests would have if they followed from the stored ones.
func TestForeignObjectsInABucketRaiseAnAlarmAndStopNothing(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	bucket := server.CreateBucket(t)
	h := prepareHarness(t, testShardCount, "a1")
	h.clock.Jump(time.Since(h.clock.Now()))
	h.configs["a1"].Storage.S3 = setup.S3Storage{Endpoint: server.Endpoint, Region: objectstoretest.Region, Bucket: bucket, CredentialsFile: server.CredentialsFile}
	h.start("a1")
	h.writeSegment(10, "a1")

	var tag string
	for object := range server.Client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: "a/shard-0000/manifests/", Recursive: true}) {
		require.NoError(t, object.Err)
		tag = object.Key[strings.LastIndexByte(object.Key, '-'):]
	}
	lock := minio.PutObjectOptions{Mode: minio.Compliance, RetainUntilDate: time.Now().Add(time.Hour), SendContentMd5: true}
	for number := 3; number < 10; number++ {
		for _, suffix := range []string{"", tag} {
			_, err := server.Client.PutObject(t.Context(), bucket, fmt.Sprintf("a/shard-0000/manifests/%012x/%016x%s", 0, number, suffix), strings.NewReader("forged"), 6, lock)
			require.NoError(t, err)
		}
	}
	h.waitUntilAlarm("a1", vaultv1.AlarmType_ALARM_TYPE_FOREIGN_OBJECT)
	h.writeSegment(10, "a1")
	h.stops["a1"]()

	require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))
	h.cluster.Truncate(0)
	h.start("a1")
	h.write(10)
	h.waitUntilArchived("a1")
	online, offline := h.countDamage("a1")
	require.Zero(t, online+offline)
}

func TestLegalHoldIsSetOnEveryObjectOfABucket(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	bucket := server.CreateBucket(t)
	h := prepareHarness(t, testShardCount, "a1")
	h.clock.Jump(time.Since(h.clock.Now()))
	h.configs["a1"].Storage.S3 = setup.S3Storage{Endpoint: server.Endpoint, Region: objectstoretest.Region, Bucket: bucket, CredentialsFile: server.CredentialsFile}
	waitForHolds := func(expected bool) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			objectCount := 0
			for object := range server.Client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
				require.NoError(collector, object.Err)
				status, err := server.Client.GetObjectLegalHold(t.Context(), bucket, object.Key, minio.GetObjectLegalHoldOptions{})
				if minio.ToErrorResponse(err).Code != "NoSuchObjectLockConfiguration" {
					require.NoError(collector, err)
				}
				require.Equal(collector, expected, status != nil && *status == minio.LegalHoldEnabled, "key=%s", object.Key)
				objectCount++
			}
			require.GreaterOrEqual(collector, objectCount, 4*testShardCount)
		}, waitTimeout, 50*time.Millisecond)
	}
	h.start("a1")
	h.writeSegment(10, "a1")
	for _, name := range []string{"case-1", "case-2"} {
		h.waitUntilArchived("a1")
		_, err := h.getClient("a1").AddLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: name})
		require.NoError(t, err)
	}
	waitForHolds(true)
	_, err := h.getClient("a1").ReleaseLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case-1"})
	require.NoError(t, err)
	h.writeSegment(10, "a1")
	waitForHolds(true)

	h.stops["a1"]()
	require.NoError(t, os.RemoveAll(h.configs["a1"].DataDirectory))
	h.start("a1")
	h.waitUntilArchived("a1")
	_, err = h.getClient("a1").ReleaseLegalHold(t.Context(), &vaultv1.LegalHoldRequest{Name: "case-2"})
	require.NoError(t, err)
	waitForHolds(false)
}
