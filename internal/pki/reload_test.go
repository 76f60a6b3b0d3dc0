package pki_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/internal/pki"
	"github.com/tessaly/registry/internal/pki/pkitest"
)

const byteOrderMark = "\uFEFF"

var operatorIdentity = pki.Identity{Role: pki.RoleOperator, Name: "operator"}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func writeText(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// createNextAuthority returns another live CA of the cluster, and its certificate in PEM.
func createNextAuthority(t *testing.T, cluster *pkitest.Cluster) (*pki.Authority, string) {
	next, err := pki.NewAuthority(cluster.ID, pki.DomainLive)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "next.crt")
	require.NoError(t, next.WriteCertificate(path))
	return next, readText(t, path)
}

func TestBundleLoadsEveryCAOrFails(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, nodeIdentity)
	for _, path := range []string{files.CertificateFile, files.KeyFile} {
		writeText(t, path, byteOrderMark+readText(t, path))
	}
	first := readText(t, files.LiveCAFile)
	next, second := createNextAuthority(t, cluster)
	for name, bundle := range map[string]string{
		"byte order mark and CRLF":   byteOrderMark + strings.ReplaceAll(first+second, "\n", "\r\n"),
		"a byte order mark per file": byteOrderMark + first + byteOrderMark + second,
		"indentation":                "  " + strings.ReplaceAll(first, "\n", "\n  ") + "\n" + second,
		"comments":                   "# -----BEGIN CERTIFICATE-----\n" + first + "subject=next\n" + second + "\n# end",
	} {
		t.Run(name, func(t *testing.T) {
			writeText(t, files.LiveCAFile, bundle)
			for _, authority := range []*pki.Authority{cluster.Live, next} {
				_, err := loadCredentials(t, files).Identify(issueChain(t, authority, pki.Request{Identity: operatorIdentity}))
				require.NoError(t, err)
			}
		})
	}
	for name, bundle := range map[string]string{
		"cut first line":    first[2:] + second,
		"no last line":      first[:200] + "\n" + second,
		"invalid character": first[:100] + "*" + first[100:] + second,
		"no line break":     strings.TrimSpace(first) + second + second,
	} {
		writeText(t, files.LiveCAFile, bundle)
		_, err := pki.Load(files)
		assert.ErrorContains(t, err, files.LiveCAFile, name)
	}
}

func TestNodeKeepsTheCAOfItsOwnCertificate(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	files := cluster.IssueFiles(t, nodeIdentity)
	node := loadCredentials(t, files)
	next, bundle := createNextAuthority(t, cluster)
	writeText(t, files.LiveCAFile, bundle)
	_, err := node.Reload()
	require.ErrorContains(t, err, "unknown authority")
	require.NoError(t, node.VerifyOwnCertificate())

	pair, err := next.Issue(pki.Request{Identity: nodeIdentity})
	require.NoError(t, err)
	require.NoError(t, pair.WriteFiles(files.CertificateFile, files.KeyFile))
	_, err = node.Reload()
	require.NoError(t, err)
	_, err = node.Identify(issueChain(t, cluster.Live, pki.Request{Identity: nodeIdentity}))
	require.ErrorContains(t, err, "unknown authority")
}

func TestInvalidFileBlocksNoDenyListEntry(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, pki.Files){
		"CA bundle": func(t *testing.T, files pki.Files) { writeText(t, files.LiveCAFile, "partial") },
		"mismatched key": func(t *testing.T, files pki.Files) {
			writeText(t, files.KeyFile, readText(t, pkitest.NewCluster(t).IssueFiles(t, nodeIdentity).KeyFile))
		},
		"absent file": func(t *testing.T, files pki.Files) { require.NoError(t, os.Remove(files.VaultCAFile)) },
		"other entry": func(t *testing.T, files pki.Files) {
			writeText(t, files.DenyListFile, "serial=1\n"+readText(t, files.DenyListFile))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, request := pkitest.NewCluster(t), pki.Request{Identity: operatorIdentity}
			files, earlier, later := cluster.IssueFiles(t, nodeIdentity), issueChain(t, cluster.Live, request), issueChain(t, cluster.Live, request)
			files.DenyListFile = filepath.Join(t.TempDir(), "deny-list.txt")
			writeText(t, files.DenyListFile, pki.FormatSerial(earlier[0]))
			node := loadCredentials(t, files)
			writeText(t, files.DenyListFile, pki.FormatSerial(later[0]))
			damage(t, files)
			for _, expectedChange := range []bool{true, false} {
				changed, err := node.Reload()
				require.Error(t, err)
				require.Equal(t, expectedChange, changed)
			}
			_, err := node.Identify(earlier)
			require.ErrorContains(t, err, "deny list")
			_, err = node.Identify(later)
			require.ErrorContains(t, err, "deny list")
			require.NoError(t, node.VerifyOwnCertificate())
		})
	}
}
