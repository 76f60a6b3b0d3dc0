# Rate and disk limits depended on one leader's memory

**Found by** a model-run review of the code. Elections on a busy machine had shown two parts in tests, which were then loosened.

| Symptom | Cause | Fix |
|---|---|---|
| Without one shard's leader, a principal could revoke nothing on any shard. | The shard of the principal's name counted its revocations. | The gateway asks the next shard's leader if that one is unknown, fails, or takes 2 s. |
| An election refilled the revocation and byte limits. | Only the leader had the buckets. | Stores report debts above 1 s to each other within 10 ms, and repeat all of them every second. Reports merge by maximum. |
| A store that had just started, or had been paused, admitted writes below `minimum_free_space`. | A missing or outdated probe counted as free space. | It keeps each store's last report, and answers `UNAVAILABLE`, which gateways retry, until a quorum has reported. |
| During a move, the wrong disks were judged. | The rule used the placement. | It uses the voters, and both halves of a joint configuration. |

**Options.** A replicated row would be exact, but adds a commit before revocations and a stored format, and still needs a fallback for its shard. Reports lose at most
the last moments before a crash or a partition. A relayed debt would grow by the latency of each relay, so the periodic report subtracts its timeout. Byte debts are adopted only when a store begins to lead a shard:
merging them always would give a writer that moves between shards a third of its limit.

**A regression.** An independent model-run test cut one link, so that two gateways charged two stores at once: 1,200 revocations passed a limit of 750, because a maximum drops concurrent charges.
Each revocation debt now carries a grow-only counter per charging store. A store adds what it lacks, and relays it at once (`TestConcurrentChargesOfTwoStoresAddUp`).
The same test found that a restart copied one byte debt to every store. A store now adopts only one shard's fraction with each shard.

**Tests.** `TestRevocationNeedsOnlyItsOwnShard` and `TestChangeOfLeaderRefillsNoLimit` on processes; `TestSpaceShortageFollowsTheVotersLastReports`. The tests of rate limits allow elections
again, and `TestNearlyFullDisksAreKeptForRevocations` requires its first rotation to be refused.

**Cost.** Up to 100 small calls per second between two stores while a principal is over a second in debt, and none otherwise. A charge that times out may count twice. A store takes ordinary writes
only after its first placement step, about half a second after its start. A restart of all stores still refills the limits, as does a leader of an earlier release.

A second independent model-run test found two faults in the relayed reports. A charge came back to its sender one round trip later and raised the debt by that time, so at 30 ms between zones 39 of 288 permitted revocations
were refused. A report without a new charge now changes nothing (`TestDelayedEchoOfADebtAddsNothing`). The other came from the even fraction: byte debts were not kept per shard, so an election refilled 18 of 33 writes of a token that
used one shard of 12 (`TestElectionRefillsNoBytesThatOneOfManyShardsUsed`).

Copying the whole debt was too much and an even fraction too little, so each byte debt now records its shards. A new leader adopts exactly its shard's part, and the old one drops that part when a report shows that it has arrived.
That also removed the time window for late reports. A charge takes time in proportion to the shards that the principal has written on that store.
The first version added the parts in seconds, although a second is more bytes on a store with more shards. A third independent test found a token at 85% of its burst refused for 15 s after a store's failure.
Debts are now rescaled with the number of shards (`TestEvenByteDebtStaysTheSameAfterAFailover`).
