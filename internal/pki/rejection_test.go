package pki_test

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

// issueDeniedChain returns a chain that verifier rejects because of a peer's deny list.
func issueDeniedChain(t testing.TB) (verifier *pki.Credentials, chain []*x509.Certificate) {
	cluster := pkitest.NewCluster(t)
	verifier = cluster.IssueCredentials(t, nodeIdentity)
	pair, err := cluster.Live.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleOperator, Name: "x"}})
	require.NoError(t, err)
	verifier.SetPeerDenyList("b1", pki.SharedDenyList{Hash: 1, Entries: []string{pki.FormatSerial(pair.Certificate)}})
	return verifier, []*x509.Certificate{pair.Certificate}
}

func TestRejectedChainIsNotVerifiedForEveryCheck(t *testing.T) {
	verifier, chain := issueDeniedChain(t)
	allocationCount := testing.AllocsPerRun(1000, func() {
		if _, err := verifier.Identify(chain); err == nil {
			t.Error("the denied chain was accepted")
		}
	})
	require.LessOrEqual(t, allocationCount, 3.0)

	verifier.SetPeerDenyList("b1", pki.SharedDenyList{})
	_, err := verifier.Identify(chain)
	require.NoError(t, err)
}

func BenchmarkRejectedChain(b *testing.B) {
	verifier, chain := issueDeniedChain(b)
	for b.Loop() {
		_, _ = verifier.Identify(chain)
	}
}
