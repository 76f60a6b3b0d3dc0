package vault_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/vault"
)

// With gRPC's default of 64 KiB, a copy could be limited to that much history per round trip.
func TestConnectionToACopyStartsWithALargeReceiveWindow(t *testing.T) {
	h := prepareHarness(t, 1, "a1")
	credentials := h.certificates.IssueCredentials(t, pki.Identity{Role: pki.RoleVaultNode, Name: "a1", Copy: "a"})
	listener := listen(t)
	defer func() { require.NoError(t, listener.Close()) }()
	connection, err := vault.Dial(h.operator, "a1", listener.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	connection.Connect()

	readSettings := func() (http2.Frame, error) {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer func() { _ = accepted.Close() }()
		secured, _, err := credentials.TransportCredentials(credentials.VaultServerConfig()).ServerHandshake(accepted)
		if err != nil {
			return nil, err
		}
		framer := http2.NewFramer(secured, secured)
		if err := framer.WriteSettings(); err != nil {
			return nil, err
		}
		if _, err := io.CopyN(io.Discard, secured, int64(len(http2.ClientPreface))); err != nil {
			return nil, err
		}
		return framer.ReadFrame()
	}
	// A handshake can time out on a busy machine, and the client then connects again.
	frame, err := readSettings()
	for attemptCount := 1; err != nil && attemptCount < 10; attemptCount++ {
		connection.Connect()
		frame, err = readSettings()
	}
	require.NoError(t, err)
	settings, isSettings := frame.(*http2.SettingsFrame)
	require.True(t, isSettings)
	windowBytes, _ := settings.Value(http2.SettingInitialWindowSize)
	require.GreaterOrEqual(t, windowBytes, uint32(4<<20))
}
