# A merged rotation outlasted a restore

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** A stolen admin token rotated a token, and a forced recovery lost that write. The operator restored the range to before it. An absent store then returned, and the thief's replacement became valid, in 2 of 2 runs.

**Cause.** [The merge of a rotation](bug-rejected-rotation-revoked-its-token.md) checked only the old token, which the restore had no reason to change.

**Fix.** The leader creates no replacement if an open or finished job covers the account, and the rotation lies between its target time and its fence. The old token's revocation is a separate row, and always applies.
That is the state which the restore would have left, had the rotation not been lost. A store can return at any time, so the sweep keeps the row of a job that restored to before a recovery. No format changes, and only the leader evaluates the rule.

A cancelled job does not count, because it may have changed nothing, and a legitimate rotation would lose its replacement.

**Tests.** `TestLostRotationCreatesNoReplacementAfterARestoreToAnEarlierTime` failed before. `TestLostRotationKeepsItsReplacementAfterAnUnrelatedRestore` covers the jobs that must not count.
On processes, the replacement was valid without the fix and unknown with it, in one run each.

**Cost.** Each merged rotation scans the shard's job rows, and such a job's row stays beyond 30 days. A rotation that is merged during a job gets no replacement even if the job is then cancelled. An independent model-run test of the fix showed that a restore which another has undone counts too, so a legitimate holder then needs a new token.

**Open** if the shard comes from the vault between the restore and the store's return, because images have no job rows (`TestLostRotationCreatesNoReplacementAfterARestoreAndARebuild`, expected to fail; it deletes the row to model the rebuild).
That test of the fix reproduced it on processes, where a repeated restore removed the replacement. Closing it needs the job's range in a row that the vault indexes, which was not built. A leader of an earlier release does not apply the rule either. In both cases the operator [repeats the restore](../docs/disaster-recovery.md#lost-revocations).
