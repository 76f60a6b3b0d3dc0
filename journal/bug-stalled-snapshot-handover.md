# A leader with a stalled snapshot read tried one handover

**Found by** CI: `TestAnotherVoterSendsTheSnapshotOfAStalledLeader` timed out once.

**How it showed.** The learner had no snapshot after 60 s. On oversubscribed CPUs, with and without random pauses of the test process, 6 of 6,946 runs failed in the same way.

**Cause.** Raft sends a follower nothing until the transfer reports its result, and a stalled read never returns. [The earlier fix](bug-stalled-snapshots.md) therefore hands the leadership over when the read times out, but it tried once. In two of the six failures no voter was eligible at that instant. In four the transfer started, and the learner still got nothing: Raft abandons a transfer after an election timeout.

**Fix.** The leader repeats the handover every three election timeouts, until the read returns, its term ends or the follower needs no snapshot. The other callers of a leadership transfer already repeat it.

**Other options.** Reporting the failure to Raft at the timeout would also cause a retry, but each one would leave another goroutine and another open snapshot blocked on the disk.

**Tests.** `TestStalledLeaderHandsOverOnceAVoterCanLead` and `TestStalledLeaderRepeatsALostHandover` force the two cases, and time out without the fix. The original test is unchanged, and passed 3,640 of 3,640 runs under similar load. A first repetition was void: with `-test.count` of 100 and more, 110 test processes exhausted the memory, and the machine stopped for 85 s.

**Cost.** Each attempt can refuse the shard's writes for an election timeout.
