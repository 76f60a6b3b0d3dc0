# A waiting shard fed a lagging vault copy, and the recovery lost archived writes

**Found by** a model-run review, and then shown on real processes.

**How it showed.** One copy was down. Two others archived a new account and the disabling of another. All stores returned to backups, and the first copy returned before the others. It archived the idle entries of the
waiting shard, so it soon had the newest head. The recovery took its offer and continued from the stores, and the new account was missing.

**Cause.** The [cold-start wait](cold-start-hold.md) did not cover the feed.

**Fix.** While a shard lacks a quorum of ended waits, a replica sends no entry or image to a copy whose head is in its history. The wait needs only the copies' heads, so it still ends. A copy whose head is not in the
history gets the entries as before, and reports the fork. A moved replica and a voter whose peers are all unreachable are exempt, because each may have the only backlog.

| Option | Why not |
|---|---|
| Propose no entry during the wait | The vault needs one to see the fork. |
| Withhold only the idle entries | It needs a second cursor that reads ahead. The writes stay on the stores' disks meanwhile anyway. |

**A mistake.** The first version also withheld entries from a copy that had reported a fork of left-out stores. Only an entry withdraws that report, so `TestLostStoresRefuseWithAndWithoutTheVault` waited forever. Such a copy is now fed.

**Test.** `TestColdStartRuleForTheFeed`, with three mutants.

**Cost.** A few atomic reads for each batch of the feed. After a restart of all stores, a single running copy archives nothing until a second one returns.
