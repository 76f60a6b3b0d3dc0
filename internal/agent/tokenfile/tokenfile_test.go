package tokenfile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

const testLifetime = time.Minute

// fakeRegistry issues tokens whose text is their assertion and their expiry in Unix nanoseconds.
type fakeRegistry struct {
	t             *testing.T
	options       Options
	renewer       *Renewer
	isDown        atomic.Bool
	invalidReason atomic.Int32
	exchangeCount atomic.Int32
}

func writeOptions(t *testing.T, identity string) Options {
	options := Options{IdentityFile: filepath.Join(t.TempDir(), "identity"), TokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(options.IdentityFile, []byte(identity), 0o600))
	return options
}

func startRenewer(t *testing.T) *fakeRegistry {
	f := &fakeRegistry{t: t, options: writeOptions(t, "\ufeffa.b.c\r\n\r\n")}
	f.renewer = &Renewer{options: f.options, logger: slog.New(slog.DiscardHandler), checkToken: f.checkToken, exchange: f.exchangeAssertion}
	go f.renewer.Run(t.Context())
	return f
}

// checkToken reports invalidReason once.
func (f *fakeRegistry) checkToken(context.Context, string) (client.CheckResult, error) {
	if f.isDown.Load() {
		return client.CheckResult{}, errors.New("unavailable")
	}
	reason := client.InvalidReason(f.invalidReason.Swap(0))
	return client.CheckResult{Valid: reason == 0, Reason: reason}, nil
}

func (f *fakeRegistry) exchangeAssertion(_ context.Context, assertion string) (string, time.Duration, error) {
	if f.exchangeCount.Add(1); f.isDown.Load() {
		return "", 0, errors.New("unavailable")
	}
	return fmt.Sprint(assertion, " ", time.Now().Add(testLifetime).UnixNano()), testLifetime, nil
}

func (f *fakeRegistry) readTokenAfter(delay time.Duration) (assertion string, remaining time.Duration) {
	time.Sleep(delay)
	synctest.Wait()
	content, err := os.ReadFile(f.options.TokenFile)
	require.NoError(f.t, err)
	var expiry int64
	_, err = fmt.Sscan(string(content), &assertion, &expiry)
	require.NoError(f.t, err)
	return assertion, time.Until(time.Unix(0, expiry))
}

func TestFileAlwaysHasHalfALifetimeAndFollowsTheIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewer(t)
		for range 10 * testLifetime / time.Second {
			assertion, remaining := f.readTokenAfter(time.Second)
			require.Equal(t, "a.b.c", assertion)
			require.GreaterOrEqual(t, remaining, testLifetime/2)
		}
		require.LessOrEqual(t, f.exchangeCount.Load(), int32(26))
		require.NoError(t, os.WriteFile(f.options.IdentityFile, []byte("d.e.f"), 0o600))
		assertion, _ := f.readTokenAfter(testLifetime / 2)
		require.Equal(t, "d.e.f", assertion)
	})
}

func TestOnlyAnInvalidTokenIsReplacedEarly(t *testing.T) {
	for reason, expectedCount := range map[client.InvalidReason]int32{client.InvalidRevoked: 2, client.InvalidUnknown: 2, client.InvalidOutsideCallerPrefix: 1} {
		synctest.Test(t, func(t *testing.T) {
			f := startRenewer(t)
			f.readTokenAfter(0)
			f.invalidReason.Store(int32(reason))
			require.NoError(t, os.Remove(f.options.TokenFile))
			f.readTokenAfter(checkInterval)
			require.Equal(t, expectedCount, f.exchangeCount.Load(), "reason=%s", reason)
		})
	}
}

func TestOutageKeepsTheTokenAndBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewer(t)
		f.readTokenAfter(0)
		f.isDown.Store(true)
		_, remaining := f.readTokenAfter(testLifetime)
		require.Zero(t, remaining)
		require.Less(t, f.exchangeCount.Load(), int32(20))
		f.isDown.Store(false)
		_, remaining = f.readTokenAfter(maxRetryDelay)
		require.GreaterOrEqual(t, remaining, testLifetime-maxRetryDelay)
	})
}

func TestOnlyAUsableTokenIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewer(t)
		f.readTokenAfter(0)
		f.invalidReason.Store(int32(client.InvalidRevoked))
		require.ErrorContains(t, f.renewer.CheckReady(t.Context()), "is invalid")
		f.invalidReason.Store(int32(client.InvalidOutsideCallerPrefix))
		require.NoError(t, f.renewer.CheckReady(t.Context()))

		f.isDown.Store(true)
		f.readTokenAfter(testLifetime - time.Second)
		require.NoError(t, f.renewer.CheckReady(t.Context()))
		f.readTokenAfter(time.Second)
		require.ErrorContains(t, f.renewer.CheckReady(t.Context()), "has expired")
		f.isDown.Store(false)
		f.readTokenAfter(maxRetryDelay)
		require.NoError(t, f.renewer.CheckReady(t.Context()))
	})
}

func TestUnusableFilesAreRefused(t *testing.T) {
	for _, identity := range []string{"", "secret", "a.b.secret\nd.e.f", "\xff\xfea\x00.\x00b\x00.\x00c\x00"} {
		err := writeOptions(t, identity).CheckFiles()
		require.ErrorContains(t, err, "expected one JWT")
		require.NotContains(t, err.Error(), "secret")
	}
	options := writeOptions(t, "a.b.c")
	require.NoError(t, options.CheckFiles())
	for _, options.TokenFile = range []string{options.IdentityFile, t.TempDir(), filepath.Join(t.TempDir(), "absent", "token")} {
		require.ErrorContains(t, options.CheckFiles(), "token_file="+options.TokenFile)
	}
}
