//go:build integration

package objectstore_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/tags"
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

	t.Run("NotFoundFromAProxyIsNotAMissingObject", func(t *testing.T) {
		target, err := url.Parse(server.Endpoint)
		require.NoError(t, err)
		forwarder := httputil.NewSingleHostReverseProxy(target)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("versionId") {
				http.NotFound(writer, request)
			} else {
				forwarder.ServeHTTP(writer, request)
			}
		}))
		defer proxy.Close()
		client, err := minio.New(strings.TrimPrefix(proxy.URL, "http://"), &minio.Options{
			Creds: credentials.NewFileAWSCredentials(server.CredentialsFile, "default"), Region: objectstoretest.Region,
		})
		require.NoError(t, err)
		store, err := objectstore.NewS3(t.Context(), client, server.CreateBucket(t), "")
		require.NoError(t, err)
		object, retainUntil := objectstore.Object{Name: "object"}, time.Now().Add(time.Hour)
		object.Version, err = store.Create(t.Context(), object.Name, objectstoretest.WriteSource(t, []byte("content")), retainUntil)
		require.NoError(t, err)

		for operation, err := range map[string]error{
			"ReadAt":        store.ReadAt(t.Context(), object, make([]byte, 1), 0),
			"ExtendLock":    store.ExtendLock(t.Context(), object, retainUntil.Add(time.Hour)),
			"DeleteExpired": store.DeleteExpired(t.Context(), object),
		} {
			require.Error(t, err, "operation=%s", operation)
			require.NotErrorIs(t, err, objectstore.ErrNotFound, "operation=%s", operation)
		}
	})

	t.Run("ReleaseKeepsAnotherPartysLegalHoldAndTags", func(t *testing.T) {
		bucket := server.CreateBucket(t)
		store, err := objectstore.NewS3(t.Context(), server.Client, bucket, "")
		require.NoError(t, err)
		caseTags, err := tags.NewTags(map[string]string{"case": "1842"}, true)
		require.NoError(t, err)
		for name, expected := range map[string]minio.LegalHoldStatus{"held": minio.LegalHoldEnabled, "not-held": minio.LegalHoldDisabled} {
			_, err := store.Create(t.Context(), name, objectstoretest.WriteSource(t, []byte("content")), time.Now().Add(time.Hour))
			require.NoError(t, err)
			require.NoError(t, server.Client.PutObjectLegalHold(t.Context(), bucket, name, minio.PutObjectLegalHoldOptions{Status: &expected}))
			require.NoError(t, server.Client.PutObjectTagging(t.Context(), bucket, name, caseTags, minio.PutObjectTaggingOptions{}))
			// A restart repeats each call.
			for _, isHeld := range []bool{true, true, false, false} {
				require.NoError(t, store.SetLegalHold(t.Context(), objectstore.Object{Name: name}, isHeld))
				status, err := server.Client.GetObjectLegalHold(t.Context(), bucket, name, minio.GetObjectLegalHoldOptions{})
				require.NoError(t, err)
				require.Equal(t, isHeld || expected == minio.LegalHoldEnabled, *status == minio.LegalHoldEnabled, "name=%s is_held=%t", name, isHeld)
			}
			remaining, err := server.Client.GetObjectTagging(t.Context(), bucket, name, minio.GetObjectTaggingOptions{})
			require.NoError(t, err)
			require.Equal(t, caseTags.ToMap(), remaining.ToMap())
		}
	})

	t.Run("CopyWithAnotherVersionIDIsLockedAndDeleted", func(t *testing.T) {
		bucket := server.CreateBucket(t)
		store, err := objectstore.NewS3(t.Context(), server.Client, bucket, "")
		require.NoError(t, err)
		// The first ID has MinIO's format, and the second Amazon's.
		for _, signedVersion := range []string{"6f1c4a52-1d0e-4c57-9f0b-0c2a7e5d3b11", "3HL4kqtJlcpXroDTDmJ.rmSpXd3dIbrH"} {
			object := objectstore.Object{Name: signedVersion, Version: signedVersion}
			copyObject := func(options minio.PutObjectOptions) {
				_, err := server.Client.PutObject(t.Context(), bucket, object.Name, strings.NewReader("content"), 7, options)
				require.NoError(t, err)
			}
			copyObject(minio.PutObjectOptions{})
			require.NoError(t, store.ReadAt(t.Context(), object, make([]byte, 7), 0))
			require.NoError(t, store.DeleteExpired(t.Context(), object))
			require.ErrorIs(t, store.ReadAt(t.Context(), object, make([]byte, 7), 0), objectstore.ErrNotFound)

			copyObject(minio.PutObjectOptions{Mode: minio.Governance, RetainUntilDate: time.Now().Add(2 * time.Hour), SendContentMd5: true})
			require.NoError(t, store.ExtendLock(t.Context(), object, time.Now().Add(time.Hour)))
			mode, lockTime, err := server.Client.GetObjectRetention(t.Context(), bucket, object.Name, "")
			require.NoError(t, err)
			require.Equal(t, minio.Compliance, *mode)
			require.Greater(t, time.Until(*lockTime), time.Hour)
		}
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
