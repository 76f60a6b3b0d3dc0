package tests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessaly/registry/client"
	"github.com/tessaly/registry/internal/devtools/devcluster"
)

func TestKeptEnableRevivesNoCredential(t *testing.T) {
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 2})
	reconciler := c.openAdminClient(c.createAccountWithToken("tools/reconciler", "tessaly:write").Token)
	deployer, leaked := c.createAccountWithToken("app/deployer", "tessaly:write"), c.createAccountWithToken("app/ledger")
	target := c.commitWrite(client.UpdateAccount{Name: "app/ledger", Disabled: new(true)}).CommitTime
	c.commitWrite(client.UpdateAccount{Name: "app/deployer", Scopes: new([]string{"other"})})
	c.commitWrite(client.DeleteToken{TokenID: leaked.TokenID})

	jobID := c.openRestore("app/", target)
	c.commitWrite(client.UpdateAccount{Name: "app/deployer", Disabled: new(true)})
	for _, name := range []string{"app/deployer", "app/ledger"} {
		_, err := reconciler.Write(c.ctx, client.UpdateAccount{Name: name, Disabled: new(false)})
		require.NoError(t, err)
	}
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID, "--wait")
	for name, secret := range map[string]string{"disabled admin account": deployer.Token, "deleted token": leaked.Token} {
		t.Run(name, func(t *testing.T) { require.False(t, c.withTest(t).checkUntilAnswered(c.operator, secret).Valid) })
	}
}

// The shards whose first copy is down finish a takeover timeout after the others.
func TestBlockLastsUntilEveryShardHasFinished(t *testing.T) {
	const accountCount = 24
	c := startIdleRestoreCluster(t, devcluster.Options{ShardCount: 3})
	admin := c.createAccountWithToken("jobs/cleanup", "tessaly:write")
	cleanup := c.openAdminClient(admin.Token)
	target := c.writeInBulk(accountCount, func(index int) client.Operation { return client.CreateAccount{Name: formatBulkName(index)} })
	c.waitForArchive(target)
	countAcceptedWrites := func() (count int) {
		for index := range accountCount {
			if err := c.writeUntilAnswered(cleanup, client.UpdateAccount{Name: formatBulkName(index), Disabled: new(true)}); err == nil {
				count++
			} else {
				require.Equal(t, client.ReasonPermissionDenied, client.ReasonOf(err))
			}
		}
		return count
	}
	jobID := c.liveRunner.runRestoreCommand(exitSuccess, "open", "--yes", "--prefix", "app/", "--to", formatTime(target), "--block", "token:"+admin.TokenID).JobID
	c.waitForArchive(time.Now())
	require.NoError(t, c.KillNodes("vault-c"))
	c.vaultRunner.runRestoreCommand(exitSuccess, "approve", jobID)
	c.waitUntil(func() error {
		acceptedCount := countAcceptedWrites()
		job, err := c.operator.GetRestore(c.ctx, jobID)
		if err != nil || job.GetCloseTime() != nil {
			return err
		}
		require.Zero(t, acceptedCount, "finished_shard_count=%d", job.GetFinishedShardCount())
		return fmt.Errorf("job={%v}, expected a closed one", job)
	})
	require.Equal(t, "finished", c.liveRunner.runRestoreCommand(exitSuccess, "status", jobID, "--wait").State)
	require.Equal(t, accountCount, countAcceptedWrites())
}
