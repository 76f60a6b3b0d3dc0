# A token that was rotated during a restore regained a withdrawn scope

**Found by** a model-run test of restores.

**How it showed.** A token with the scope `transfer` was issued after the target time, and an operator then removed the account's scopes. After the job's fence, a writer without `tessaly:grant` rotated the token.
The job kept the replacement and restored the account's scopes, so the replacement granted `transfer`. The report listed no kept write.
A later token that named no scope got every restored scope in the same way, after a rotation or a write to its document.

**Cause.** The replacement is a row that was created after the fence, so the job had no step for it. Unlike an issuance, a rotation may name scopes that the account lacks.
For a token without scopes, the store could not tell whether the account would regain any, because tokens are removed before the account's step arrives.

**Fix.** A removal step lists the scopes that the account regains. A rotation after the fence links the original token to its last replacement, and the original's step removes that replacement if it would gain one of them.
The report lists it as an overridden write. The rotation itself always commits. [The rule and its alternatives](restore-gains-no-access.md) has the design.

**Tests.** `TestTokenRotatedDuringARestoreRegainsNoWithdrawnScope` failed before the fix. `TestRestoreRemovesOnlyReplacementsOfLaterTokensThatGainAScope` and `TestDocumentWriteKeepsNoLaterTokenWhoseScopeWasWithdrawn` have the
other cases, and `TestRestoreStepGrantsNoNewAccess` has random ones. On three stores and three vault copies, the replacement is now `UNKNOWN` after the job.

**Cost.** A rotation in an open job's range writes two more small rows, which end with the job. A removal step reads one more row if its account regains a scope. This was not timed.
The fix needs the new release on the shard's leader, during the rotation too, and on the copy that applies the job.
