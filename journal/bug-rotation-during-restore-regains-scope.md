# A token that is rotated during a restore regains a withdrawn scope

This bug is open.

**Found by** a model-run test of restores.

**How it showed.** A token with the scope `transfer` was issued after the target time, and an operator then removed the account's scopes. After the job's fence, a writer without `tessaly:grant` rotated the token.
The job kept the replacement and restored the account's scopes, so the replacement granted `transfer`. The report listed no kept write. After a write to the token's document instead of the rotation, the job removes the token.

**Cause.** The replacement is a row that was created after the fence, so the job has no step for it and `mayGainAccess` never evaluates it. Unlike an issuance, a rotation may name scopes that the account lacks.

**Suggested fix.** When a step restores an account, apply `mayGainAccess` also to the replacements of tokens that the target time lacks. Remove those that would gain access, and report them as overridden writes. This has not been tried.

**Test.** `TestTokenRotatedDuringARestoreRegainsNoWithdrawnScope` in `internal/core/registry` is expected to fail.
