# An older disk resumed with a voter that had joined later

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** c1 moved to a second host, and a2 replaced a1 without a link to c1. c1 returned to its first host and disk while b1 was down. It resumed on a2's reply, and the two lost a revocation for good.

**Cause.** Resuming on one reply assumes that every voter knows the store's latest incarnation. A store learned incarnations only from their owners.

**Fix.** Every message between Raft hosts now brings the receiver all incarnations that its sender knew, and the receiver logs them before anything that it acknowledges. If an incarnation was verified before a promotion was proposed, the leader knew it, and so does whoever hears of the promotion. Otherwise the verification sees the promotion and asks the new voter. A process that hears of a later incarnation of itself stops before it handles the message. A mark is no evidence if the log has a later incarnation.

**Other options.** Copying the table only when a learner is verified misses a move between that and the promotion. Requiring all replies after a change of the voters would not stop a first process that is still running. Putting the table into the configuration entry would also need it in snapshots.

**Tests.** `TestNewVoterKnowsTheIncarnationOfAStoreThatItNeverReached`, with the move before and after the learner's start. Without the fix, the simulation's fault `first-host` failed 8 of 16 seeds.

**Cost.** About 20 bytes per store in a stream's header, repeated after each reboot in the cluster.
