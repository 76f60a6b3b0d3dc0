# A move handed the leadership to a lagging follower again and again

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** With one follower's state database behind, the move of the leader's replica never ended, and stalled writes 57 times in 30 s.

**Cause.** A leaving leader chose any follower whose Raft log was current. A lagging one could take no write, and handed the leadership back.

**Fix.** It skips followers that lag or refuse leaders, as balancing does. Without a successor it removes itself.

**Tests.** `TestLeavingLeaderChoosesNoLaggingSuccessor`.

**Cost.** One election if no follower is fit.
