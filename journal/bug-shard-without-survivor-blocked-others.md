# A shard without a survivor blocked the recovery of the others

**Found by.** An independent model-run test of the recoveries.

**How it showed.** Without a vault, one shard had lost three replicas and another two. `recovery force` left both waiting for the vault, and `--without-vault` refused both.

**Cause.** One flag said for all shards whether they wait.

**Fix.** Each shard has its own. `--without-vault` is refused only if it helps none.

**Test.** `TestOnlyAShardWithoutASurvivorWaitsForAnAbsentVault`.

**Cost.** None.
