package tests

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/base/atomicfile"
	"github.com/tessaly/registry/internal/config"
	"github.com/tessaly/registry/internal/devtools/devcluster"
	"github.com/tessaly/registry/internal/pki"
)

// warningChannel is a log destination that signals each record.
type warningChannel chan struct{}

func (w warningChannel) Write(record []byte) (int, error) {
	select {
	case w <- struct{}{}:
	default:
	}
	return len(record), nil
}

// openProfileClient returns a client whose profile has the given credential.
func (c *testCluster) openProfileClient(files pki.Files, tokenFile string) (*client.Client, warningChannel) {
	profile, err := config.LoadProfile(c.ClientConfigFile())
	require.NoError(c.t, err)
	profile.CertificateFile, profile.KeyFile, profile.TokenFile = files.CertificateFile, files.KeyFile, tokenFile
	path, warnings := filepath.Join(c.t.TempDir(), "client.toml"), make(warningChannel, 1)
	require.NoError(c.t, config.Write(path, profile))
	return c.openClient(func(options *client.Options) {
		*options, err = client.LoadProfile(path)
		require.NoError(c.t, err)
		options.RequestTimeout, options.CheckTimeout, options.Logger = testTimeout, testTimeout, slog.New(slog.NewTextHandler(warnings, nil))
	}), warnings
}

// rotateUnderTraffic requires that no check or write of service fails while its credential file is first invalid
// and then replaced by install, and while retire ends the previous credential. Only the new one may read.
func (c *testCluster) rotateUnderTraffic(service *client.Client, warnings warningChannel, file string, install, retire func()) {
	secret := c.createAccountWithToken(ledgerAccount).Token
	sendRequests := func() error {
		result, checkErr := service.Check(c.ctx, secret)
		if checkErr == nil && !result.Valid {
			checkErr = fmt.Errorf("reason=%s, expected a valid token", result.Reason)
		}
		_, writeErr := service.Write(c.ctx, client.IssueToken{Account: ledgerAccount})
		return errors.Join(checkErr, writeErr)
	}
	readAccount := func() error {
		_, err := service.GetAccount(c.ctx, ledgerAccount)
		return err
	}
	require.Equal(c.t, client.ReasonPermissionDenied, client.ReasonOf(readAccount()))
	running, stop := context.WithCancel(c.ctx)
	defer stop()
	var traffic errgroup.Group
	var inFlight sync.RWMutex
	for range 4 {
		traffic.Go(func() (err error) {
			for ; err == nil && running.Err() == nil; time.Sleep(time.Millisecond) {
				inFlight.RLock()
				err = sendRequests()
				inFlight.RUnlock()
			}
			return err
		})
	}

	require.NoError(c.t, atomicfile.Write(file, []byte("truncated"), 0o600))
	select {
	case <-warnings:
	case <-c.ctx.Done():
		require.FailNow(c.t, "timed out", "no warning about file=%s", file)
	}
	install()
	c.waitUntil(readAccount)
	// A write keeps the credential with which it began, so those from before the reload must end first.
	inFlight.Lock()
	inFlight.Unlock() //nolint:staticcheck // The lock only waits for them.
	retire()
	stop()
	require.NoError(c.t, errors.Join(traffic.Wait(), sendRequests()))
}

func TestClientReloadsItsCertificate(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	files := c.issueClientCertificate("service", "tessaly:check", "tessaly:write")
	renewed := c.issueClientCertificate("service", "tessaly:check", "tessaly:write", "tessaly:read")
	previous, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	service, warnings := c.openProfileClient(files, "")
	c.rotateUnderTraffic(service, warnings, files.CertificateFile, func() {
		require.NoError(t, errors.Join(os.Rename(renewed.KeyFile, files.KeyFile), os.Rename(renewed.CertificateFile, files.CertificateFile)))
	}, func() {
		// The gateways reject the second certificate once they have loaded the list.
		other := c.issueClientCertificate("other", "tessaly:check")
		otherPair, err := tls.LoadX509KeyPair(other.CertificateFile, other.KeyFile)
		require.NoError(t, err)
		for _, name := range c.listGateways() {
			c.installNodeFile(name, "deny-list.txt", writeTemporaryFile(t, pki.FormatSerial(previous.Leaf)+"\n"+pki.FormatSerial(otherPair.Leaf)))
		}
		c.waitForHandshakes(other, false)
	})
}

func TestClientReloadsItsAdminToken(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	previous := c.createAccountWithToken("admin/previous", "tessaly:check", "tessaly:write")
	renewed := c.createAccountWithToken("admin/renewed", "tessaly:check", "tessaly:write", "tessaly:read")
	tokenFile := writeTemporaryFile(t, previous.Token)
	service, warnings := c.openProfileClient(pki.Files{}, tokenFile)
	c.rotateUnderTraffic(service, warnings, tokenFile,
		func() { require.NoError(t, atomicfile.Write(tokenFile, []byte(renewed.Token), 0o600)) },
		func() { c.commitWrite(client.RevokeToken{TokenID: previous.TokenID}) })
}
