# A kept enable made a recreated token valid

**Found by** an independent model-run test of the vault.

**How it showed.** An account was disabled at the target time because its token had leaked. The token was then deleted, and the account
was enabled after the fence. The job kept the enable and recreated the token, which was valid in neither end state. The plan counted
no regained access.

**Cause.** The rule that a mix grants no more than either state covered only the account's own fields.

**Fix.** Each token step says whether the account was disabled at the target time; the shard cannot tell, because an unchanged account
has no step. If it was and is enabled now, the token stays deleted and is reported as a kept write. The plan's count is then right.
Overriding the enable instead would also have stopped the replacement tokens.

The first fix ignored scopes. An independent model-run test of it then revived an admin token whose account got its scope back after the fence. So a step also has
the scopes that the token names and its account lacked (`TestKeptScopeRevivesNoCredential`). A token that names none is still recreated: it follows its account by design.

**Test.** `TestKeptEnableRevivesNoCredential` (processes). The reference model of the property test had the same omission.

**Cost.** Two bytes per such step. The rule holds once both the vault and the stores are upgraded.
