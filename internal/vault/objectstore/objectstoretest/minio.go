package objectstoretest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/loopback/loopbacktest"
)

// Region is the region of a MinIO server.
const Region = "us-east-1"

// MinIO is a server process with root credentials.
type MinIO struct {
	Client          *minio.Client
	Endpoint        string
	CredentialsFile string
	bucketCount     int
}

// StartMinIO runs $TESSALY_MINIO, or else minio from PATH, on a loopback port until the test ends.
func StartMinIO(t testing.TB) *MinIO {
	const user, password = "test-root", "test-root-password"
	address, directory := loopbacktest.ReserveAddress(t), t.TempDir()

	process := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("TESSALY_MINIO"), "minio"), "server", "--address", address,
		"--certs-dir", filepath.Join(directory, "certificates"), filepath.Join(directory, "data"))
	process.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
	}
	require.NoError(t, process.Start(), "install the MinIO server, or set TESSALY_MINIO to its path")
	t.Cleanup(func() { _ = process.Wait() }) // The test's context has killed it.

	server := &MinIO{Endpoint: "http://" + address, CredentialsFile: filepath.Join(directory, "credentials")}
	require.NoError(t, os.WriteFile(server.CredentialsFile, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=%s\n", user, password), 0o600))
	var err error
	server.Client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, password, ""), Region: Region})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := server.Client.ListBuckets(t.Context())
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	return server
}

// CreateBucket returns the name of a new bucket that has Object Lock.
func (m *MinIO) CreateBucket(t testing.TB) string {
	m.bucketCount++
	name := fmt.Sprint("bucket-", m.bucketCount)
	require.NoError(t, m.Client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{ObjectLocking: true}))
	return name
}
