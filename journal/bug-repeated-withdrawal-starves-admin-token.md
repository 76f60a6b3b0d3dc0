# Repeats of a withdrawal starved an admin token that was valid again

**Found by** an independent model-run test of the clients.

**Symptom.** An account was disabled and enabled again. While the disable was repeated 15 times a second, the writes of the account's token timed out.

**Cause.** A repeat must [fence](bug-revoked-admin-token-commits-later.md) too, since its first attempt may not have. Each fence reaches 100 ms into the future.

**Fix.** A fence has a hash of its commit times, and the same hash does not renew it. Ordering fences by commit time would not be safe across shards and recoveries, so two old requests that alternate still renew it.

**Test.** `TestOnlyAnotherCommitRenewsAFence`.

**Cost.** None.

**Open.** `TestAlternatingRepeatsOfWithdrawalsDoNotStarveAValidToken` is marked as expected to fail.
