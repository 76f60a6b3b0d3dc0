# Updates of a busy account stalled a gateway

**Found by** an independent model-run stress test.

**Symptom.** 60,000 checks/s read one account's tokens, and a permitted batch updated that account 10,000 times. The gateway then answered no check and no revocation, on any shard, for 6 to 23 s.

**Cause.** Each check was compared with every pending change of its account, oldest first, at one index look-up each. Updates that do not alter the response are the worst case: all 10,000 are compared. If they do alter it,
the check was blocked on the oldest and read again after each release. Both ran under the shard's exclusive lock. The prober and a store's stream serve all shards on one goroutine each, so they waited for that lock with every other shard's work.

The same mistake was in the path without a leader: a check that a voter's reported change blocked was read and compared again after every round of probes, up to 2,000 times a second.

**Fix.** A read compares at most 32 changes per key. With more, the check counts as blocked. That is always safe: it then waits for the release, or for a grant that lowers its floor. A check is blocked on the newest
change that affects it, so it is read once more, not once per change. Reported changes are compared once per subscription.

Rejected: removing duplicates among the pending changes, since 10,000 updates can all differ; and caching the comparison per token, since an account can have any number of tokens.

**Tests.** `TestWorkOfAQueryDoesNotGrowWithThePendingChangesOfItsRow` (10,001 calls without the fix) and `TestQueryThatAnotherTermsChangeBlocksIsNotReadForEachProbe` (2,000). They count calls, because a test on processes could only assert speed.
The finder's load on processes now passes; during the batches no check or revocation failed, and the slowest check took 58 ms (one run).

**Cost.** A check of an account with more than 32 unreleased changes, or on a shard with more than 32 unreleased prefix revocations, takes up to one more round trip although they do not affect it. If the leader fails at that moment, it waits for the election.
