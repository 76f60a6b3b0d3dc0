# Repeats of a withdrawal starved an admin token that was valid again

**Found by** an independent model-run test of the clients.

**Symptom.** An account was disabled and enabled again. While the disable was repeated 15 times a second, the writes of the account's token timed out.

**Cause.** A repeat must [fence](bug-revoked-admin-token-commits-later.md) too, since its first attempt may not have. Each fence reaches 100 ms into the future.

**Fix.** A fence has a hash of its commit times, and a hash that the store has recently seen does not renew it. At first only the last hash was kept, so two old requests that alternated still did.

**Test.** `TestOnlyAnotherCommitRenewsAFence`, and `TestAlternatingRepeatsOfWithdrawalsDoNotStarveAValidToken`, which was expected to fail.

**Cost.** None.

**Open.** Each new withdrawal must fence, so over ten a second still starve the account's tokens (`TestDistinctWithdrawalsDoNotStarveAValidToken`, expected to fail).
Ordering fences by commit time would not be safe across shards and recoveries.
