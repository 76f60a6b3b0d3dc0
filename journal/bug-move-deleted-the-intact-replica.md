# A move or a snapshot deleted the intact replica

**Found by** a model-run review, as the limits of an [earlier fix](bug-snapshot-replaced-the-intact-replica.md).

**How it showed.** Two zones were rolled back while the third's store was down, and its group moved to another store. When it returned, it deleted the only replica with a revocation. A snapshot did the same if the rolled-back leader's
commit times were earlier than the replica's, or if the shard had dropped the rollback's discontinuity.

**Cause.** A move compared only Raft indexes. A snapshot was judged by commit times, against a list of at most 64 discontinuities.

| Option | Result |
|---|---|
| Skip replicas that are marked as diverged | Not enough. No leader contacts a replica that moved while it was down, so nothing marks it. |
| Keep every removed replica for a grace period | Not built. A drain would free no space, and the period would be a timeout that decides safety. |
| Save a replica whenever the evidence is missing | Not built. Any long outage would leave a copy of every shard behind. |
| Compare hashes | Used after a move, while the log has the entry. |
| **Compare discontinuities by identity, and keep them all** | Chosen. It needs no clock and no log. |

**Fix.** A history that continues the replica's has, up to the replica's sequence, only discontinuities that the replica has too. A rollback adds one that it lacks. Before it deletes a moved replica, a store asks a placed store for the
two discontinuities around its position. A discontinuity that the bounded row drops now gets a row of its own, once every member is upgraded. A diverged or contradicted replica is neither removed nor replaced, and the status names it after a move too.

**A wrong first fix.** It read the log with a call that waits for a retired replica's tasks, and receiving a snapshot is one of them. A store that returned after `trust-disk` deadlocked in one of five model-run tests.

**Tests.** `TestMoveKeepsTheOnlyReplicaWithARevocation` on real processes. `TestSnapshotOfARolledBackLeaderStopsTheReplica`, `TestMovedReplicaIsKeptUnlessTheGroupHasItsHistory` and `TestShardKeepsEveryDiscontinuity` have eight mutants.

**Cost.** One call for each moved replica, and a permanent row of about 40 bytes for each election beyond the 64th. I timed neither. The drain of a store with such a replica does not finish.

**What remains.** An entry that the replica does not know to be committed looks like one of a deposed leader. A leader that resumes from memory with its clock, in the same term, leaves no discontinuity, so after the log's truncation only
contradictory commit times reveal it. A store of 61c3ceb4 cannot compare, so during an upgrade a moved replica is deleted unless it is known to be diverged or contradicted.
