# A snapshot replaced the only intact replica

**How it showed.** `TestIntactStoreSendsTheRevocationsThatARollbackLost` failed once under the race detector: after the recovery and its acceptance, a revoked token was valid. Two stores had returned to snapshots of their machines,
and the third, which had the revocation, was reachable throughout. Its log showed that it had installed a Raft snapshot from the rolled-back leader 90 ms after it resumed.

**Cause.** A replica compared its history with the leader's for appends and heartbeats, but not for snapshots. The test usually takes the first path. Why the leader chose a snapshot in that run is unknown. With a short retained log and enough writes
after the rollback it always does, and the token was valid in 3 of 3 such runs on real processes.

**Fix.** The store applies the gateway's rule for snapshots. If the snapshot's position, or one of its recorded discontinuities, excludes the replica's committed position, the replica stops and keeps its state. The recovery then merges its revocations.
The same 3 runs passed.

**Other options.** Comparing terms in the Raft host would not work, because a snapshot names only its last entry, whose later term proves nothing about earlier ones. Saving every replica before it installs a snapshot would double the disk space of an ordinary catch-up.

**Tests.** `TestSnapshotOfARolledBackLeaderStopsTheReplica` covers both kinds of evidence, and a snapshot that continues the history.

**Limits.** A review by a language model found no way in which the rule stops a healthy replica. By reading, it found these remaining ways to lose the intact copy. None was reproduced, and all need two zones rolled back with their memory.

- A drain, a rebalancing or an automatic replacement deletes a moved replica without saving it, even if it has diverged. Keeping diverged replicas would cover only those that have compared histories since their last start.
- Only the committed position is compared, so an entry that the replica acknowledged, and does not know to be committed, is discarded as in ordinary Raft.
- A rolled-back leader whose commit times are earlier than the replica's passes, as after a forward clock step in the lost history.
- A shard keeps only 64 discontinuities, so the rollback's may have been dropped.
