package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/config"
)

func FuzzParseUnits(f *testing.F) {
	for _, seed := range []string{"512MiB", "1 TiB", "0", "9223372036854775807", "-1B", "750ms", "1h30m"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var size, sizeAgain config.ByteSize
		if size.UnmarshalText(text) == nil {
			require.NoError(t, sizeAgain.UnmarshalText([]byte(size.String())))
			require.Equal(t, size, sizeAgain)
		}
		var duration, durationAgain config.Duration
		if duration.UnmarshalText(text) == nil {
			require.NoError(t, durationAgain.UnmarshalText([]byte(duration.String())))
			require.Equal(t, duration, durationAgain)
		}
	})
}

// FuzzLoadNode requires that an accepted configuration can be written and loaded again.
func FuzzLoadNode(f *testing.F) {
	f.Add([]byte(`name = "a1"
zone = "a"
data_directory = "data"
listen = {node_address = "127.0.0.1:3", grpc_address = "127.0.0.1:1", http_address = "127.0.0.1:2"}
tls = {certificate_file = "node.crt", key_file = "node.key", ca_file = "ca.crt"}
peers = {b1 = "127.0.0.1:4"}
raft = {election_timeout = "1s", segment_size = "1MiB"}
`))
	f.Add([]byte("unknown = 1"))
	path := filepath.Join(f.TempDir(), "node.toml")
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, err := config.LoadNode(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			return
		}
		require.NoError(t, config.Write(path, loaded))
		_, err = config.LoadNode(path)
		require.NoError(t, err)
	})
}
