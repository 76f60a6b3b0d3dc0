//go:build integration

package objectstore_test

import (
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/vault/objectstore"
	"github.com/tessaly/registry/internal/vault/objectstore/objectstoretest"
)

func TestS3(t *testing.T) {
	server := objectstoretest.StartMinIO(t)
	objectstoretest.RunConformance(t, func(t *testing.T) objectstore.Store {
		store, err := objectstore.NewS3(t.Context(), server.Client, server.CreateBucket(t), "copy/")
		require.NoError(t, err)
		return store
	})

	t.Run("BucketWithoutObjectLockIsRefused", func(t *testing.T) {
		require.NoError(t, server.Client.MakeBucket(t.Context(), "unlocked", minio.MakeBucketOptions{}))
		_, err := objectstore.NewS3(t.Context(), server.Client, "unlocked", "")
		require.ErrorContains(t, err, "Object Lock")
	})

	t.Run("LockBindsRoot", func(t *testing.T) {
		bucket, retainUntil := server.CreateBucket(t), time.Now().Add(time.Hour)
		store, err := objectstore.NewS3(t.Context(), server.Client, bucket, "")
		require.NoError(t, err)
		source := objectstoretest.WriteSource(t, []byte("content"))
		version, err := store.Create(t.Context(), "object", source, retainUntil)
		require.NoError(t, err)
		object := objectstore.Object{Name: "object"}
		require.ErrorIs(t, store.DeleteExpired(t.Context(), object), objectstore.ErrLocked)
		require.Error(t, server.Client.RemoveObject(t.Context(), bucket, object.Name, minio.RemoveObjectOptions{VersionID: version, GovernanceBypass: true}))

		require.NoError(t, server.Client.RemoveObject(t.Context(), bucket, object.Name, minio.RemoveObjectOptions{}))
		_, err = store.Create(t.Context(), object.Name, source, retainUntil)
		require.ErrorIs(t, err, objectstore.ErrExists, "a delete marker must not free the name")
		require.NoError(t, store.ExtendLock(t.Context(), object, retainUntil.Add(time.Hour)))
		mode, lockTime, err := server.Client.GetObjectRetention(t.Context(), bucket, object.Name, version)
		require.NoError(t, err)
		require.Equal(t, minio.Compliance, *mode)
		require.WithinDuration(t, retainUntil.Add(time.Hour), *lockTime, time.Second)
	})
}
