# A restore removed the replacement of a token of the target time

**Found by** a model-run test of restores. No release had the bug.

**How it showed.** A job's fence was in a gap of the vault, and the job gave an account a scope back. After the fence, a token of the target time was rotated, and its old record was deleted.
The job removed the acknowledged replacement, and listed it as an overridden write.

**Cause.** The [fix for rotations](bug-rotation-during-restore-regains-scope.md) could not tell whether the target time had an original that the live rows lack, and assumed that it did not.
`TestHistoryEqualsReferenceModel` accepted either result in that case.

**Fix.** The replacement's row names the original. The vault looks it up at the target time, and the removal step names it if it existed. [The design](restore-gains-no-access.md#rotations) has the alternatives.

**Tests.** A new case of `TestRestoreRemovesOnlyReplacementsOfLaterTokensThatGainAScope` failed before the fix. `TestRemovalNamesOnlyAnOriginalOfTheTargetTime` covers the vault's lookup.
The reference model now decides this case by itself. On three stores and three vault copies, the replacement stays valid and gets the restored scope.

**Cost.** The row of a token that was rotated in an open job's range holds one more token ID. If an account regains a scope, the vault decodes the row of each token to remove, and reads the history once for each such replacement. This was not timed.
