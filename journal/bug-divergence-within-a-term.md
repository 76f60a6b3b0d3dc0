# A divergence within one term was not reported

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** Two machines were rolled back with their runtime directories, and elected a second leader of a term. The third store returned with the first leader's entries. It counted toward commits, and a revocation that it had acknowledged was lost in a failover.

**Cause.** The check for divergence compared terms only. Raft also answers an append below its commit index with that index, without comparing anything.

**Fix.** Until a follower has accepted an append, the leader adds the checksum of the preceding proposal, which contains the hash of all earlier ones. The follower compares that, and every entry that it already has, outside its lock. It acknowledges no further than the append reaches.

**Other options.** The first attempt started the append at the preceding proposal instead. A rejection then named another index than Raft had asked about, Raft dropped it as stale, and no learner caught up. The second acknowledged an empty append below the commit index, which the test with a shorter log found; that is now rejected.

**Tests.** `TestDivergenceWithinOneTermStopsTheReplica`, with a shorter log, a longer one, and a later term. The simulation's fault `divergence` loses acknowledged writes by construction, so it follows the last recorded request. Its first seed fails without the comparison.

**Cost.** One entry is read on each side per follower and term. An entry that either side has truncated cannot be compared; the hash chain then finds the difference when the next proposal is applied.
