# A recreated parent gave its child a scope of a kept write

**Found by** a model-run test. The bug is also in 61c3ceb4.

**How it showed.** A token named a scope that its account lacked at the target time. Its parent, which named no scope, was then deleted. A write after the fence added the scope to the account.
The job kept that write and recreated the parent, so the token got a scope that it had neither at the target time nor before the job's steps. The report did not name the token.

**Cause.** `recreateToken` checked the withdrawn scopes of the recreated row only. A descendant whose row still exists has no step.

**Fix.** A descendant of a token that names scopes has only some of those, so that check already covered it. For a token that names none, the step now carries the scopes that its descendants named at the target time and that
the account lacked. The token stays deleted if a kept write has added one of them, and the report lists it. [The rule and its alternatives](restore-gains-no-access.md) has the design.

**Tests.** `TestRecreatedParentGivesItsChildNoScopeOfAKeptWrite` failed before the fix, and `TestAddedScopeKeepsNoTokenDeletedThatCannotHaveAChildWithIt` is its control. On three stores and three vault copies, the child now stays `UNKNOWN`,
and without the write it returns without the scope.

**Cost.** The vault scans the tokens of an account that may have such a parent, which took about 50 ms for 40,000 tokens. A second restore brings back a parent that stayed deleted.
