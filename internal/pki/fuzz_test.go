package pki

import (
	"crypto/x509"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseIdentity(f *testing.F) {
	f.Add("tessaly://cluster/node/a1")
	f.Add("tessaly://cluster/client/proxy?" + scopeParameter + "=tessaly%3Acheck&" + revocationsParameter + "=5")
	f.Add("tessaly://cluster/vault-node/vault-a?" + copyParameter + "=a")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		identity, err := parseIdentity(&x509.Certificate{URIs: []*url.URL{uri}})
		if err != nil {
			return
		}
		again, err := parseIdentity(&x509.Certificate{URIs: []*url.URL{identity.encodeURI()}})
		require.NoError(t, err)
		require.Equal(t, identity, again)
	})
}

func FuzzParseDenyList(f *testing.F) {
	f.Add("# stolen\nSerial:0A:1b\r\n")
	f.Add(fingerprintPrefix + strings.Repeat("ab", 32))
	f.Fuzz(func(t *testing.T, text string) {
		list, err := parseDenyList([]byte(text))
		if err != nil {
			return
		}
		again, err := parseDenyList([]byte(strings.Join(slices.Collect(maps.Keys(list)), "\n")))
		require.NoError(t, err)
		require.Equal(t, list, again)
	})
}
