package tests

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
)

// The shards return to the disk that the second release left, so nothing shows which of its prefix revocations they have lost.
func TestAcceptanceAsksAboutUndatedPrefixRevocations(t *testing.T) {
	const revokedPrefix = releasedPrefix + "flushed/prefix/"
	archive := filepath.Join(releaseDirectory, "3c33107.tar.zst")
	c, _ := startFromArchive(t, archive)
	findValidSecret := func(account string) string {
		for _, issued := range c.model.Issued {
			if issued.Account == account && c.checkUntilAnswered(c.operator, issued.Secret).Valid {
				return issued.Secret
			}
		}
		require.FailNow(t, "no valid token", "account=%q", account)
		return ""
	}
	covered, unrelated := findValidSecret(revokedPrefix+"a"), findValidSecret(releasedPrefix+"flushed/prefix0")

	require.NoError(t, c.KillNodes(append(c.listVaultNodes(), "a1", "b1", "c1")...))
	require.NoError(t, c.WipeData("c1"))
	files := readArchive(t, archive)
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return !strings.HasPrefix(name, "nodes/c1/") })
	writeArchiveFiles(t, c.Directory(), files)
	c.replaceDisks("a1", "b1")
	c.startNodes("c1")
	c.waitUntilLost(c.Manifest().ShardCount)
	c.liveRunner.runRecoveryCommand(exitSuccess, "force", "--without-vault")
	status := c.liveRunner.runRecoveryCommand(exitSuccess, "status", "--wait")

	accept := []string{"recovery", "accept", "--yes", "--without-vault", "--missing-since", formatTime(status.MissingSince)}
	_, stderr := c.liveRunner.runText(exitFailure, accept...)
	require.Contains(t, stderr, revokedPrefix)
	require.Contains(t, stderr, "pass --undated-prefixes=revoke")
	c.liveRunner.runText(exitSuccess, append(accept, "--undated-prefixes=revoke")...)
	require.Equal(t, client.InvalidRevoked, c.checkUntilAnswered(c.operator, covered).Reason)
	require.True(t, c.checkUntilAnswered(c.operator, unrelated).Valid)
}
