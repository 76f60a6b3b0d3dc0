# A learner on a full store kept every other learner from voting

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** Replicas were moving onto a2 when its disk filled. b1's disk was then replaced, and those shards stayed at two voters, so the loss of c1 stopped them. A drain of b1 did not finish either.

**Cause.** A leader promoted all of a group's learners in one change, and so waited for the slowest. Learners that could not store their snapshots also used up its limit of two groups with learners.

**Fix.** A learner that has caught up is promoted at once if the group lacks exactly one voter and has none in its zone. A move onto a full or stalled disk is redirected, usually to its source, once another store
joins the same group or the group lacks a voter. The first version missed the stalled disk and the missing voter, which the same test found. A learner on a full or stalled disk does not count toward the limit.

**Rejected.** Replacing voters one at a time: an old voter may delete its replica or leave the cluster only once the whole placement is durable, so its drain would still wait. Redirecting every such move: a snapshot that itself takes a store below the
limit could be started and abandoned forever.

**Tests.** `TestMissingVoterIsPromotedWhileAnotherLearnerIsBehind`, `TestMoveOntoAStoreThatIsLowOnSpaceIsRedirectedIfAnotherWaitsForIt` and `TestLearnerOnAStoreThatIsLowOnSpaceDelaysNoOtherGroup`, on the planner.
Each fails without its rule. None of them showed that a leader takes the promotion step, so `TestReplacedDiskBecomesAVoterWhileAnotherLearnerIsBehind` does, on processes.

**Cost.** One more configuration change. If no other store can take the redirected replica, a drain from the same group still waits for space.
