package tests

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRenewalKeepsTheHostsOfTheReplacedCertificate(t *testing.T) {
	c, prefix := startCluster(t, devcluster.Options{ShardCount: 1}), filepath.Join(t.TempDir(), "node")
	issueCertificate := func(name string, hostFlags ...string) (dnsNames []string) {
		c.newRunner().runText(exitSuccess, append([]string{"--yes", "cluster", "issue-certificate", "node", name, "--dir", c.Directory(), "--output", prefix}, hostFlags...)...)
		pair, err := tls.LoadX509KeyPair(prefix+".crt", prefix+".key")
		require.NoError(t, err)
		return pair.Leaf.DNSNames
	}
	issueCertificate("a1", "--host=a1.example.test", "--host=registry.example.test")
	require.ElementsMatch(t, []string{"localhost", "a1.example.test", "registry.example.test"}, issueCertificate("a1", "--host=a1.example.test"))
	require.ElementsMatch(t, []string{"localhost", "b1.example.test"}, issueCertificate("b1", "--host=b1.example.test"))
}
