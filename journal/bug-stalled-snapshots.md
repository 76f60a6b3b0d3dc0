# A snapshot with a stalled disk never ended

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A store with a stalled disk kept both snapshot slots of a healthy peer, as the sender or as the receiver, so it could not be drained.

**Cause.** No step of a transfer had a timeout, and a transfer noticed the end of its term only between chunks.

**Fix.** A sender opens its stream only once it has a chunk, and frees its slot after the last one. It cancels a transfer whose term or follower is gone. Both ends time out without progress. A leader that cannot read its state hands over, and a store whose log has stalled refuses snapshots.

**Other options.** A fixed timeout would never let a transfer finish at a low `raft.snapshot_rate` or over a slow link. It therefore grows with the rate limit, and doubles after each expiry.

**Tests.** `TestStalledReceiversDoNotBlockOtherSnapshots` and `TestAnotherVoterSendsTheSnapshotOfAStalledLeader`.

**Cost.** A transfer that pauses for over 10 s starts again.
