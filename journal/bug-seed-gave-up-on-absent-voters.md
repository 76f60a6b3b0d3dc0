# A trusted seed gave up on absent voters after 3 s

**Found by.** A model-run review of the code, from the account in [trusting a disk](trusting-disks.md).

**How it showed.** Absent voters returned during `trust-disk`, committed, and were then unreachable for 3 s. The epoch continued from the older log. This was shown in a unit test, not on processes.

**Cause.** A timeout counted as an answer.

**Fix.** The pending recovery has `requires_newest_log`. Its seed waits without a timeout while the stores that have not answered could have committed alone. `recovery force` sees such a group as lost, and supersedes the wait.

**Test.** `TestSeedTrustsItsLogOnlyWithAStoppedStoreOfEveryQuorum`.

**Cost.** The shard stays down in that case until a store returns or an operator forces it.
