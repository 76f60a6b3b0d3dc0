# A forced recovery copied too much, from too few stores

**Found by** a model-run test on 30 machines, with 20 GB per copy, 24 shards and six voters.

**How it showed.** After the loss of two zones, the last shard served 1,014 s after `recovery force`. One of the three surviving stores sent half of all snapshots, and a third of the intact replicas were abandoned and copied again.

**Cause.** The plan kept only the seed, and chose the other voters by replica count. Among equal logs the first store always became the seed. Snapshots started in arrival order and at `raft.snapshot_rate`, so a serving shard's last copies preceded another shard's quorum.

**Fix.**

- Every store with a replica is preferred as a voter. That changes no safety rule: `JoinEpoch` keeps a replica only if the seed's log continues its hash chain, and any other replica is saved before it is replaced.
- Stores with equal logs take turns as seeds, and the seed campaigns in the epoch's first term.
- A snapshot that a group needs for a quorum is urgent. It has four slots of its own and no rate limit, and its sender starts no other snapshot meanwhile. This also holds outside a recovery.

**Options and wrong guesses.**

- One queue with priorities was not built. A running snapshot of 833 MB keeps its slot for 26 s, and shards are elected seconds apart.
- Sending from followers was not built. It needs a new protocol, and with many shards the spread of the leaders has the same effect.
- Balanced seeds alone did not balance the senders. A voter that had joined the epoch could win the election, and the three stores sent 14, 10 and 29 urgent snapshots. So the seed now campaigns. It then led 19 and 22 of 24 shards in two runs, but one store still sent half of the urgent snapshots in another.
- A new leader has heard from no follower, so every snapshot looks urgent. A transfer therefore waits one election timeout before it claims urgency, and the rate limit returns as soon as the group has a quorum.

**Measurements.** Nine stores on four cores of a busy machine, 24 shards, six voters, no vault, the default rate, and tokens with documents. Zones b and c are emptied. Seconds from `recovery force`, which include about 6 s of waiting for old leases; one run each unless more are listed.

| Data per copy | Build | Half serve | All serve | Abandoned replicas | Seeds per store |
|---|---|---|---|---|---|
| 18 MB | 61c3ceb4 | 6.3 | 6.7 | 16 | 16, 8, 0 |
| 18 MB | With the fix | 6.1 | 6.1 | 0 | 8, 8, 8 |
| 150 MB | 61c3ceb4 | 7.5 | 18.5 | 16 | 16, 8, 0 |
| 150 MB | With the fix, three runs | 6.2, 5.5, 11.3 | 6.8, 5.8, 12.5 | 0 | 8, 8, 8 |

The cause of the slow third run is unknown. The run with 20 GB was not repeated. A quorum then needs 13.3 GB from each surviving store, so 200 s require 67 MB/s per store, over four streams.

**Tests.** `TestRecoveryKeepsTheSurvivingReplicasAndSpreadsTheSeeds`, `TestSnapshotForAQuorumNeedsNoOrdinarySlotAndIgnoresTheRateLimit` and `TestOrdinarySnapshotWaitsForUrgentOnes`.

**Cost.** While a group lacks a quorum, its snapshots can saturate the links and disks of stores that serve other shards. A receiver of 61c3ceb4 still applies its rate limit. A shard can serve for longer with only a majority of its voters, because the other copies wait.
