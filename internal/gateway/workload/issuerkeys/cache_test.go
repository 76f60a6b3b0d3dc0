package issuerkeys

import (
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/core/token"
	"github.com/tessaly/registry/internal/devtools/knownbug"
)

var firstRule, secondRule = token.ID{1}, token.ID{2}

// cacheFixture has an issuer with one key, and a clock that only the test moves.
type cacheFixture struct {
	*Cache
	t      *testing.T
	source Source
	// keyID is empty during an outage.
	keyID     atomic.Value
	elapsed   atomic.Int64
	directory string
}

func newCacheFixture(t *testing.T) *cacheFixture {
	f := &cacheFixture{t: t, directory: filepath.Join(t.TempDir(), "keys")}
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if keyID := f.keyID.Load(); keyID != "" {
			_, _ = fmt.Fprintf(response, `{"issuer": %[1]q, "jwks_uri": %[1]q, "keys": [{"kid": %q, %s}]}`, f.source.Issuer, keyID, ed25519Members)
		}
	}))
	t.Cleanup(server.Close)
	f.source = Source{Issuer: server.URL, CACertificates: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))}
	f.restartCache()
	return f
}

func (f *cacheFixture) restartCache() {
	readTime := func() time.Time { return time.Unix(2e9, f.elapsed.Load()) }
	f.Cache = NewCache(Options{Directory: f.directory, ReadTime: readTime, Logger: slog.New(slog.DiscardHandler)})
}

// fetchKey returns once the file has the result.
func (f *cacheFixture) fetchKey(keyID string, ruleID token.ID) {
	f.keyID.Store(keyID)
	previous, _ := os.ReadFile(f.locateFile(f.source))
	<-f.StartFetch(f.source, ruleID)
	require.Eventually(f.t, func() bool {
		f.fileMutex.Lock()
		defer f.fileMutex.Unlock()
		current, _ := os.ReadFile(f.locateFile(f.source))
		return keyID == "" || string(current) != string(previous)
	}, time.Minute, time.Millisecond)
}

func (f *cacheFixture) getKeyID(ruleID token.ID) string {
	if keys := f.GetKeys(f.source, ruleID).Usable; len(keys) > 0 {
		return keys[0].KeyID
	}
	return ""
}

func TestRuleUsesNoKeysFromBeforeItsCreation(t *testing.T) {
	t.Parallel()
	f := newCacheFixture(t)
	f.fetchKey("stolen", firstRule)
	require.Empty(t, f.getKeyID(secondRule))
	f.fetchKey("", secondRule)
	require.Equal(t, []string{"stolen", ""}, []string{f.getKeyID(firstRule), f.getKeyID(secondRule)})
	f.restartCache()
	f.fetchKey("", secondRule)
	require.Equal(t, []string{"stolen", ""}, []string{f.getKeyID(firstRule), f.getKeyID(secondRule)})
	f.fetchKey("new", secondRule)
	require.Equal(t, []string{"new", "new"}, []string{f.getKeyID(firstRule), f.getKeyID(secondRule)})
}

func TestOldKeysAreUsedOnlyAfterAFailedFetchAndUpToTheirMaximumAge(t *testing.T) {
	t.Parallel()
	f := newCacheFixture(t)
	f.fetchKey("old", firstRule)
	f.elapsed.Store(int64(maxCheckAge))
	require.Empty(t, f.getKeyID(firstRule))
	f.fetchKey("", firstRule)
	require.Equal(t, "old", f.getKeyID(firstRule))

	f.restartCache()
	require.Empty(t, f.getKeyID(firstRule))
	f.elapsed.Store(int64(maxKeyAge - time.Second))
	f.fetchKey("", firstRule)
	require.Equal(t, f.options.ReadTime().Add(time.Second), f.GetKeys(f.source, firstRule).ExpireTime)
	f.elapsed.Store(int64(maxKeyAge))
	require.Empty(t, f.getKeyID(firstRule))
}

// The issuer has withdrawn the key just before its outage, which no gateway can tell from one without a withdrawal.
func TestWithdrawnKeyIsRefusedWhileItsIssuerDoesNotAnswer(t *testing.T) {
	t.Parallel()
	f := newCacheFixture(t)
	f.fetchKey("withdrawn", firstRule)
	f.elapsed.Store(int64(2 * maxCheckAge))
	f.fetchKey("", firstRule)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, f.getKeyID(firstRule)) })
}

func TestUnusableFilesAreDeleted(t *testing.T) {
	t.Parallel()
	f := newCacheFixture(t)
	f.fetchKey("key", firstRule)
	path := f.locateFile(f.source)
	require.NoError(t, os.Rename(path, filepath.Join(f.directory, ".temporary")))
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 1`), 0o600))
	f.restartCache()
	files, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	require.Empty(t, files)
	require.Empty(t, f.entries)
}
