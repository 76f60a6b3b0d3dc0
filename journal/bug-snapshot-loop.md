# A slow snapshot was obsolete when it ended

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** With scaled-down settings and steady writes, a replaced disk received one snapshot after another, and never joined.

**Cause.** A leader kept at most eight times `raft.retained_log_size` of the shared log for a follower, however long its snapshot took.

**Fix.** The leader holds the log from the snapshot's index until the follower has caught up. The hold ends if the follower falls silent, if its lag doubles, or at 1.25 times `store.minimum_free_space`. Two other causes of a second snapshot are gone too: balancing moved the leader during a transfer, and Raft could be told of the transfer's end before the follower's acknowledgement.

A gateway's load had the same flaw, by a reading of the code. Its source now holds the log for 10 s after each chunk and each read of the log; a second attempt reads from the leader. The vault's images need no change: unacknowledged log is kept within the backlog budget, beyond which a gap is the specified result.

**Other options.** A larger factor only moves the limit.

**Tests.** `TestLogIsPinnedForASlowSnapshotUnlessSpaceIsLow`, and `TestLogIsPinnedForAReader` for the mechanism of a gateway's load. Without the fix, the simulation's fault `slow-snapshot` failed 11 of 16 seeds.

**Cost.** The leader's log grows by everything that is written during a snapshot. A follower cannot catch up if that exceeds the free space.
