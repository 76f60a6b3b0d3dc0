package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestHistoryOfATokenListsTheWritesToItsAncestors(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 1})
	c.commitWrite(client.CreateAccount{Name: "pay/api"})
	secret := c.commitWrite(client.IssueToken{Account: "pay/api", ClientSecret: true})
	parent := c.commitWrite(client.IssueToken{Account: "pay/api", ParentID: secret.TokenID, TTL: time.Hour})
	child := c.commitWrite(client.IssueToken{Account: "pay/api", ParentID: parent.TokenID, TTL: 30 * time.Minute})
	c.commitWrite(client.DeleteToken{TokenID: parent.TokenID})
	c.waitForArchive(c.commitWrite(client.RevokeToken{TokenID: secret.TokenID}).CommitTime)

	type event struct {
		Operation       string `json:"operation"`
		Row             string `json:"row"`
		AncestorTokenID string `json:"ancestor_token_id"`
	}
	var history struct {
		Events []event `json:"events"`
	}
	c.vaultRunner.decodeJSON(&history, exitSuccess, "vault", "history", child.TokenID)
	require.Subset(t, history.Events, []event{
		{"revoke_token", "ancestor_revocation", secret.TokenID}, {"delete_token", "ancestor", parent.TokenID}, {"issue_token", "token", ""},
	})
}
