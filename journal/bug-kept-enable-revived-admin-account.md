# An enable during a restore revived a disabled admin account

**Found by** an independent model-run test of the vault.

**How it showed.** An admin token removed an account's reserved scope. After the fence an operator disabled the account, and the token
enabled it, which the live row allowed. The job gave the reserved scope back, and the account's admin token worked.

**Cause.** The record of writes after the fence said only that some write of `disabled` was an operator's, so the operator's disable
vouched for the later enable. Recording the last writer alone would not have been enough: the refused enable then falls back to the
target time, at which the account was enabled too.

**Fix.** The record also says whether a write disabled the account, and whether an operator has enabled it since. An account that gets
a reserved scope back stays disabled unless the latter holds. For a job that was open during the upgrade, an operator's write of
unknown value counts as a disable.

**Tests.** `TestKeptEnableRevivesNoCredential` (processes), `TestOnlyAnOperatorUndoesADisableOfARestoredAdminAccount`.

**Cost.** Two fields in a row that lasts as long as the job.
