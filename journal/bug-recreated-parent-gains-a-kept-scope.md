# A recreated parent gives its child a scope of a kept write

This bug is open. It is also in 61c3ceb4.

**Found by** a model-run test.

**How it shows.** A token names a scope that its account lacks at the target time. Its parent, which does not name that scope, is then deleted. A write after the fence adds the scope to the account.
The job keeps that write and recreates the parent, so the token gets a scope that it had neither at the target time nor before the job's steps. The report does not name the token.

**Cause.** `recreateToken` checks the withdrawn scopes of the recreated row only. A descendant whose row still exists has no step.

**Why it is open.** The vault could add the descendants' withdrawn scopes to the parent's step, so that the parent stays deleted. That needs a scan of the account's unchanged tokens while the steps are computed, which is not a small change.
Until then, revoke such a token. A restore never undoes a revocation.

**Test.** `TestRecreatedParentGivesItsChildNoScopeOfAKeptWrite` is expected to fail.
