# Replicas never returned to a fourth zone

**Found by** a model-run test on real processes: four zones of two stores, at two voters per zone.

**How it showed.** `c1` was down for `placement.replace_store_after`, so its shards moved both of their voters in zone `c` to the zone that they did not use. It returned, and zone `c` stayed empty. A zone that was
added later stayed empty too.

**Cause.** A group has exactly three zones, so with several voters per zone it cannot change zones one store at a time. Only the resizing knew that, and it acts only for a store that must leave. Balancing tried single replacements.

**Other cases.** The evacuation had the same limit, for the two reasons that the resizing does not know:

| Layout | Effect |
|---|---|
| A store is in a crash loop, and its zone has no spare one | Its replicas stayed, although a fourth zone was free. |
| A group moves to another zone, and one of the targets runs low on space | The move never ended. Its other learners kept the capacity of four moves, which every later evacuation needs. |

**Fix.** `listReplacements` returns the single replacement and the exchanges of a whole zone, for both the evacuation and the balancing. Balancing takes one only if it lowers the sum of the squared replica counts, which is the
earlier rule for a single store, so it still ends.

**Tests.** `TestReplicasReturnToAFourthZone`, `TestReplicasLeaveTheZoneOfACrashLoopingStoreForAFourthOne` and `TestMoveToAnotherZoneReturnsFromAFullDisk`. `TestReplicaCountsAfterOutagesAreAsEvenAsAfterTheBootstrap` draws three to six
zones of one to four stores, each number of voters, and three outages. In 1,500 layouts, every store ended within 3 replicas of its count at the bootstrap of 24 shards.

**Cost.** A cluster with an empty or underused zone moves replicas there after the upgrade. An exchange starts with one free move, so up to six replicas move at a time instead of four.
