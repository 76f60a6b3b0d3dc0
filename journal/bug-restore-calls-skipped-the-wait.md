# Restore calls skipped the cold-start wait

**Found by** a model-run review.

**How it showed.** A leader in its [cold-start wait](cold-start-hold.md) evaluated the calls of a restore job, although a rollback may have undone the job's cancellation. On real processes, the gateways refused `restore open`, `status`
and `cancel` 4 s into the wait, because they had no grants. The vault's calls have no such guard, and a gateway's [starts late](bug-rolled-back-shard-took-writes.md). Only a test of the store has shown the bug.

**Cause.** Only the path of ordinary writes tested the wait.

**Fix.** Every call on a restore job needs a quorum of ended waits, as a write does. The merge of a recovery is exempt, because the wait may depend on it, and so is the vault's reading of the jobs, which ends a merge.

**Test.** `TestColdStartRuleForTheVault`, with a mutant.

**Cost.** A few atomic reads for each call.
