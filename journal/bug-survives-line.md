# The `survives` line promised a failure that stopped the cluster

**Found by** a model-run test on real processes.

**How it showed.** The line said `any store; any zone` while one of three voters was receiving a snapshot, and also while the link between two zones was cut and the third was asked. Killing a zone then stopped the shard.

**Cause.** The status counted every verified replica that the asked node reached.

**Fix.** A voter counts only if it has caught up, by the test that already gave the problem "still catching up". That test now also uses the leader's [log lag](voters-without-progress.md), since 1,024 entries can be a gigabyte.
Each store reports the voters that it has not heard from for a second, or that are slow. A failure is listed only if it leaves a majority in which all voters reach each other.

Leaving out the replicas that know no leader was proposed. It fails when the leader is in the third zone, since both ends of the cut then follow it. Requiring only one voter that reaches a majority is not enough either, because its log may be too old to win.

A replica in its cold-start wait does not count either, and the power cycle is left out while a store hears from no majority of the vault's copies.
My first version counted a copy if any of its nodes called, and a model-run test showed that a divided copy needs a count for each shard (`TestMajorityOfDividedCopiesIsCountedForEachShard`).

**The same mistake in `/readyz`.** A restarted store was ready while it still needed a snapshot, so a rolling restart stopped the next voter, and with it the shard. A follower cannot see its own lag, so a leader's probe response now lists the members
that have not caught up, and the first readiness waits for that. It costs up to one probe interval at a start. `TestStoreIsNotReadyWhileItNeedsASnapshot` shows it.

**Limits.** The count of stores comes from the largest connected set, which can be lower than the exact answer. A store of 61c3ceb4 reports no links, so a cut between two of them is missed during an upgrade.

**Tests.** `TestFaultToleranceCountsOnlyConnectedVotersThatHaveCaughtUp`, and `TestFaultToleranceExcludesABrokenLink` on real processes.

**Cost.** Two flags and two lists in a node's status, which are empty in a healthy cluster.
