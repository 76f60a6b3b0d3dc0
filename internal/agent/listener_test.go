package agent

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLocalAddressesAreAccepted(t *testing.T) {
	for address, isAccepted := range map[string]bool{
		"127.0.0.1:7410": true, "127.8.0.1:0": true, "[::1]:7410": true, "unix:/run/agent.sock": true,
		":7410": false, "0.0.0.0:7410": false, "[::]:7410": false, "192.0.2.1:7410": false, "localhost:7410": false, "127.0.0.1": false, "unix:": false,
	} {
		require.Equal(t, isAccepted, ValidateAddress(address) == nil, address)
	}
}

func TestOnlyAnAbandonedSocketIsReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	first, err := listen("unix:agent.sock")
	require.NoError(t, err)
	_, err = listen("unix:agent.sock")
	require.ErrorContains(t, err, "in use")

	first.(*net.UnixListener).SetUnlinkOnClose(false)
	require.NoError(t, first.Close())
	second, err := listen("unix:agent.sock")
	require.NoError(t, err)
	require.NoError(t, second.Close())

	path := filepath.Join(".", "data")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = listen("unix:" + path)
	require.Error(t, err)
	require.FileExists(t, path)
}
