package dial

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const attemptTimeout = 2 * time.Second

type mockConnection struct {
	net.Conn
	address string
}

func (mockConnection) Close() error { return nil }

// newMockDialer returns a dialer that opens no socket. Its "IP addresses" name their behavior.
func newMockDialer(lookupHost func() ([]string, error)) dialer {
	return dialer{
		names: newNameCache(func(context.Context, string, func(string) bool) ([]string, error) { return lookupHost() }),
		connect: func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "silent:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing:1":
				return nil, syscall.ECONNREFUSED
			}
			return mockConnection{address: address}, nil
		},
	}
}

func connectOnce(tested dialer) (address string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	connection, err := tested.connectHost(ctx, "node.test:1")
	if err != nil {
		return "", err
	}
	return connection.(mockConnection).address, nil
}

func TestEveryReachableAddressIsUsedDespiteStaleRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested := newMockDialer(func() ([]string, error) { return []string{"silent", "refusing", "silent", "first", "second"}, nil })
		reached := map[string]bool{}
		for range 100 {
			address, err := connectOnce(tested)
			require.NoError(t, err)
			reached[address] = true
		}
		require.Equal(t, map[string]bool{"first:1": true, "second:1": true}, reached)

		_, err := connectOnce(newMockDialer(func() ([]string, error) { return []string{"silent", "refusing"}, nil }))
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestSlowLookupOutlastsAnAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested := newMockDialer(func() ([]string, error) {
			time.Sleep(5 * time.Second)
			return []string{"first"}, nil
		})
		_, err := connectOnce(tested)
		require.ErrorContains(t, err, "no nameserver has answered for host=node.test")
		time.Sleep(lookupTimeout)
		startTime := time.Now()
		_, err = connectOnce(tested)
		require.NoError(t, err)
		require.Equal(t, slowLookupDelay, time.Since(startTime))
		time.Sleep(lookupTimeout)
	})
}

func TestFirstLookupPassesOverSilentNameservers(t *testing.T) {
	for _, nameservers := range [][]string{{"silent", "answering"}, {"silent", "silent too", "answering"}, {"silent", "failing", "answering"}} {
		synctest.Test(t, func(t *testing.T) {
			tested := newMockDialer(nil)
			tested.names = newNameCache(func(_ context.Context, _ string, isSelected func(string) bool) ([]string, error) {
				for _, nameserver := range nameservers {
					switch {
					case isSelected != nil && !isSelected(nameserver):
					case nameserver == "answering":
						return []string{"first"}, nil
					case nameserver != "failing":
						time.Sleep(5 * time.Second)
					}
				}
				return nil, &net.DNSError{IsNotFound: true}
			})
			startTime := time.Now()
			_, err := connectOnce(tested)
			assert.NoError(t, err, "nameservers=%q", nameservers)
			assert.Equal(t, slowLookupDelay, time.Since(startTime))
			time.Sleep(lookupTimeout)
		})
	}
}

func TestOnlyAFailedLookupUsesThePreviousAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ipAddresses []string
		var lookupErr error
		tested := newMockDialer(func() ([]string, error) { return ipAddresses, lookupErr })
		for _, step := range []struct {
			ipAddresses []string
			err         error
			expected    string
		}{
			{[]string{"first"}, nil, "first:1"},
			{[]string{"second"}, nil, "second:1"},
			{nil, &net.DNSError{IsTemporary: true}, "second:1"},
			{nil, &net.DNSError{IsNotFound: true}, ""},
		} {
			ipAddresses, lookupErr = step.ipAddresses, step.err
			actual, err := connectOnce(tested)
			require.Equal(t, step.expected, actual)
			require.Equal(t, step.expected == "", err != nil)
		}
	})
}

func TestIsValidHost(t *testing.T) {
	for _, host := range []string{"a", "localhost", "a1.registry.test.", "my_service-1", "10.0.0.1", "::1", "fe80::1%eth0", "1a.2b"} {
		require.True(t, IsValidHost(host), host)
	}
	for _, host := range []string{
		"", " 10.0.0.1", "a ", "a\n", "a,b", "a;b", "a..b", "-a", "a:7400", "https://a", "a/b", "10.0.1", "10.0.0.256", "[::1]", "a\u00a0",
	} {
		require.False(t, IsValidHost(host), host)
	}
}
