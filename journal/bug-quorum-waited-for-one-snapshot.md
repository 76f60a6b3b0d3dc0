# A group without a quorum waited for a snapshot that could not end

**Found by** the simulation, in 1 of 900 seeds, once six voters had several shards again.

**How it showed.** Three of six voters had the state, and a fourth was needed. Both `a2` and `c1` lacked a snapshot. `a2` could not apply its log, and `c1` was healthy. The shards committed nothing for as long as `a2` was stuck.

**Cause.** A leader reserves only as many urgent transfers as its quorum needs, and starts no other snapshot meanwhile. It had reserved `a2`, which took the data and then waited for its applier without a limit. So `c1` got no snapshot. The same
reservation would have blocked that store's snapshots of every other group, even after the quorum was back.

**Fix.** A reservation for a follower that reports an apply lag, or is slow, does not count for the others. Such a follower is reserved only if the other candidates cannot complete the quorum. A reservation also ends once the quorum exists.

**Rejected.** Ending a reservation with the last chunk needs no report from the follower. But every installation would then let a further urgent transfer start, which delays the other groups of a forced recovery.

**Test.** `TestQuorumDoesNotWaitForTheSnapshotOfAStoreThatCannotApply`.

**Cost.** None with healthy followers. A stuck one delays the quorum by the 2 s after which it reports its lag.
