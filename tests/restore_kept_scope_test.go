package tests

import (
	"testing"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestKeptScopeRevivesNoCredential(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{})
	leaked := c.createAccountWithToken("app/deployer", "tessaly:write")
	target := c.commitWrite(client.UpdateAccount{Name: "app/deployer", Scopes: new([]string{"other"})}).CommitTime
	c.commitWrite(client.DeleteToken{TokenID: leaked.TokenID})
	jobID := c.openRestore("app/", target)
	c.commitWrite(client.UpdateAccount{Name: "app/deployer", Scopes: new([]string{"tessaly:write"})})
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID, "--wait")
	c.requireInvalid(leaked.Token, client.InvalidUnknown)
}
