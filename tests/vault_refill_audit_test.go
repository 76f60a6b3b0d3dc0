package tests

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestRevocationListAvoidsACopyThatIsBeingRefilled(t *testing.T) {
	s := startReissueScenario(t, devcluster.Options{ShardCount: 1, ConfigOverrides: buildShortLogOverrides()})
	victim := s.createAccountWithToken(versionedAccount, "read")
	s.createAccountWithToken("padding")
	s.waitUntil(func() error {
		s.commitWrite(client.UpdateAccount{Name: "padding", Document: new(generateDocument(256 << 10))})
		if s.findFirstStoredSequence() <= victim.Revision {
			return errors.New("a store still has the token's issuance")
		}
		return nil
	})
	copies := s.ListNodes(devcluster.RoleVault)
	refilled := copies[0]
	require.NoError(t, errors.Join(s.KillNodes(refilled.Name), s.WipeData(refilled.Name),
		s.CutBothWays(refilled.Name, copies[1].Name), s.CutBothWays(refilled.Name, copies[2].Name)))
	suspectStart := s.commitWrite(client.DeleteAccount{Name: "padding"}).CommitTime
	s.writeAsSuspect(client.UpdateAccount{Name: versionedAccount, Scopes: &[]string{"root"}})
	s.writeAsSuspect(client.RevokeToken{TokenID: victim.TokenID})
	s.startVaultNodes(refilled.Name)
	s.waitForCopies(func(status copyReport) error {
		if status.Copy == refilled.Zone && (len(status.Gaps) != 2 || status.Gaps[1].Reason != "image_missing") {
			return errors.New("expected entries without an image")
		}
		return nil
	})
	lastCommitTime := s.commitWrite(client.RevokeAccountTokens{Account: "services/admin"}).CommitTime
	s.waitForCopies(func(status copyReport) error {
		if status.ArchivedThrough.Before(lastCommitTime) {
			return errors.New("the last write is not archived")
		}
		return nil
	})

	var list struct {
		TokenCount int  `json:"token_count"`
		HasGap     bool `json:"has_gap"`
	}
	listRevocations := func(flags ...string) {
		s.vaultRunner.decodeJSON(&list, exitSuccess, append([]string{
			"vault", "revocations", "--principal", "token:" + s.stolen.TokenID, "--from", formatTime(suspectStart), "--output", filepath.Join(t.TempDir(), "list"),
		}, flags...)...)
	}
	listRevocations()
	require.Equal(t, 1, list.TokenCount)
	require.False(t, list.HasGap)
	listRevocations("--copy", refilled.Zone)
	require.True(t, list.HasGap)
}
