package tests

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

// Unary checks that repeat their metadata on a connection share what the gateway has read of their caller.
func TestRevokedAdminTokenLosesItsUnaryChecks(t *testing.T) {
	runOnBothPaths(t, devcluster.Options{}, func(t *testing.T, c *testCluster) {
		adminToken, secret := c.createAccountWithToken("admins/checker", "tessaly:check"), c.createAccountWithToken(ledgerAccount).Token
		ctx, connection := metadata.AppendToOutgoingContext(c.ctx, "authorization", "Bearer "+adminToken.Token), c.openTokenCaller("c1", "").connection
		checkUntilAnswered := func() (code codes.Code) {
			c.waitUntil(func() error {
				_, err := sendCheck(ctx, connection, secret)
				if code = status.Code(err); code == codes.Unavailable {
					return err
				}
				return nil
			})
			return code
		}
		for range 10 {
			require.Equal(t, codes.OK, checkUntilAnswered())
		}
		c.commitWrite(client.RevokeToken{TokenID: adminToken.TokenID})
		require.Equal(t, codes.Unauthenticated, checkUntilAnswered())
	})
}

func TestExpiredCertificateLosesItsUnaryChecks(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	secret, output := c.createAccountWithToken(ledgerAccount).Token, filepath.Join(t.TempDir(), "proxy")
	c.newRunner().runText(exitSuccess, "cluster", "issue-certificate", "client", "proxy", "--dir", filepath.Dir(c.Manifest().CAFile),
		"--output", output, "--scope", "tessaly:check", "--lifetime", "15s")
	files := pki.Files{CertificateFile: output + ".crt", KeyFile: output + ".key", LiveCAFile: c.Manifest().CAFile}
	pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	connection := c.openProtocolCaller("a1", files).connection
	c.waitUntil(func() error {
		_, err := sendCheck(c.ctx, connection, secret)
		return err
	})
	time.Sleep(time.Until(pair.Leaf.NotAfter) + time.Millisecond)
	_, err = sendCheck(c.ctx, connection, secret)
	// The node also closes the connection of such a certificate.
	require.Contains(t, []codes.Code{codes.Unauthenticated, codes.Unavailable}, status.Code(err), "error=%v", err)
}
