# A restore step gives no access that neither state had

**Problem.** Four bugs had the same form: a write after the fence and a step of the job were each harmless, and together gave a token access that it had neither at the target time nor before the step.
The first two were fixed case by case ([a scope](bug-kept-token-regained-a-scope.md), [a parent](bug-kept-write-revived-a-child-token.md)). Model-run tests then found a [rotation](bug-rotation-during-restore-regains-scope.md) and a
[recreated parent](bug-recreated-parent-gains-a-kept-scope.md). The property test had missed both, because it compared only validity, and had neither scopes nor rotations.

**The rule.** A step gives a token only access that the token, or the one from which it was rotated or obtained, had at the target time or at some time since the fence. `restore_gains.go` has all of its code.

| Write after the fence | Why the rule holds |
|---|---|
| A token's document | It does not keep a later token that would gain validity or a scope. |
| A rotation | The replacement of a later token is removed if it would gain a scope. Its account was enabled and its ancestors existed, so it cannot gain validity. |
| An exchange | The child has at most its parent's scopes, and is valid only with that parent, to which the rule applies. |
| An account's scopes or disabled flag | The job adds no scope afterwards, and recreates no token that would gain by the write, itself or through a descendant. |
| An issuance or import | The token names only scopes that the account has. |

No step changes audiences or an expiry. Two cases are outside the rule on purpose, because each equals the same write made after the job. A token that is issued or imported after the fence follows its account.
So does a token of the target time that names no scope, if a kept write adds one.

## Rotations

| Option | Result |
|---|---|
| Refuse a rotation that names a scope which the account lacks | The smallest change. But a rotation is a revocation, and the store cannot tell a later token from one of the target time. A job that repairs stripped scopes would refuse every legitimate rotation until it is approved. |
| At the account's step, remove every replacement that gains | It would remove those of the target time's tokens too, and the list has no bound. |
| Follow `replacement_id` through the revocation rows | The chain has no bound, and the sweep breaks it an hour after an expiry. |
| **Link the original to its last replacement in the job's rows** | Chosen. A step reads a constant number of rows. |

A comparison with the live rows has no step for an original that was deleted or swept after the fence. It has one for the replacement, so a second row links back. The store cannot tell whether the target time had the original.

| Option | Result |
|---|---|
| Remove the replacement whenever it gains | Built first. It [removed legitimate replacements](bug-restore-removed-a-legitimate-replacement.md). |
| Keep it if the original was created before the target time | Unsafe. The original may have been deleted before that time, and recreated by a later restore with its creation sequence. |
| Keep it if the original's revision precedes the target time | Safe, but a write to the original's document would still lose the replacement. |
| **The replacement's row names the original, and the vault looks that up at the target time** | Chosen. It is exact, so both ways of comparing give the same result. |

## Recreated parents

| Option | Result |
|---|---|
| **The vault scans the account's tokens for descendants** | Chosen in the end. It was first rejected, because a restore pays for a write that the vault cannot know of. |
| The store scans them | Unbounded work in the write path, and a scan omits unapplied entries. |
| Every token without scopes stays deleted after an added scope | One deployment during a job would keep an account's ordinary tokens deleted. |
| Only if the account was written between the issuance and the target time | Built first, because it needs no read. It was wrong: it also kept a token without descendants deleted. |

The fault test found that error. In `TestSeededFaults/processes`, the checker `restore_result` reported that a restore had not recreated a deleted token. The reference model had been given the same approximation, and the property
test checks only that no access is gained, so both passed. `TestAddedScopeKeepsNoChildlessTokenDeleted` failed before the scan was added.

The earlier condition now selects the candidates: deleted tokens that name no scope, are not imported, and whose account was written between their issuance and the target time. At an account's first candidate, the vault scans that
account's token rows at the target time, with either way of comparing. The candidate's `withdrawn_scopes` then lists the scopes that its descendants name and the account lacked.

- **Time.** The plan, the transfer and an early pass each scan such an account once, and read no document. 40,000 tokens, half of them children with a withdrawn scope, took 47 to 58 ms in five scans of a local index on a busy
  machine. A whole restore was not timed, nor was a scan of index files in the object store.
- **Memory.** The index has only the tokens that have such a descendant, and at most 65,536 of them. Beyond that, the account is scanned again for each further 32,768 or more.
- **Step size.** A step lists at most 64 scopes of descendants. With more, it carries `target_scopes`, and any added application scope keeps the token deleted. An unbounded list could exceed the size of a batch and fail the job.
- **Which descendants count.** All of the target time do, also revoked ones, except those that the expiry watermark has passed. One that was deleted since counts because its step can precede both the write and its parent's step.

No other option in this file was timed, and only the chosen ones and those marked so were built.

**Test.** `TestRestoreStepGrantsNoNewAccess` checks the rule after every step of random histories, with both ways of comparing. With the fix for rotations, for document writes or for parents taken out, it failed after 20, 49 and 70 histories.
With all three it passed 5,000. Two existing tests had required that a document write keeps a later token without scopes while its account regains one, and now require the rule.
