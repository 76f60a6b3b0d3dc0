# A rebuild dropped entries without an image

**Found by** a model-run test of recoveries, once, and then reproduced on real processes.

**Symptom.** After a gap, a copy had archived the disabling of an account, but had no image yet. Every store was then lost. The rebuild started from the state before the gap, and the account was enabled again.
`missing_since` was right, and a revocation among those entries returned, but nothing said that the vault had later writes.

**Cause.** A copy offered only its newest restorable state, so `recovery approve` could not see its later entries. There are two cases.

1. Another copy has the state that those entries continue. The copies join their histories by themselves: a small backlog took them less time than the command needed to start. While they could not reach each other,
   the approval lost the entries.
2. No copy has the entries of the gap.

**Fix.** An offer lists the copy's runs without a base. In the first case, the approval waits while the newest state advances, and then refuses that shard alone. So `--copy`, which overrides it, affects no other shard.
In the second case it warns before the confirmation.

**What stays open.** Applying the later entries to the earlier state was rejected. An entry holds rows, not operations, so the result would be a state that never existed: tokens without their accounts, names without their
claims, and accounts whose deletion is in the gap. It would also have no position on any hash chain. Only revocations can be merged in any order.

**Cost.** None unless a copy has such a run.

**Tests.** `TestApprovalSendsNoStateThatAnotherCopyCanContinue` and `TestRebuildKeepsTheEntriesAfterAGapWithoutAnImage`, whose last assertion is expected to fail.
