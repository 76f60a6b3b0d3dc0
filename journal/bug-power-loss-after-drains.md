# A power loss after two drains left a shard without a leader

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** All nodes stopped just after two drained stores had deleted their replicas. The shard never elected a leader again, and both recovery commands refused.

**Cause.** A commit index is stored only with a later write, and the state database is not synced. The new voters restarted in the joint configuration, which needs a majority of the deleted replicas.

**Fix.** There are three parts. A replica already recorded each applied configuration in the log, and now starts with that index as committed, which also repairs a group that is in this state. An old voter deletes its replica, and `remove-node` accepts it, only once a majority of the new voters reports that record as durable. And a pre-vote carries the candidate's applied position, from which a voter with a longer log and an older commit index learns the change.

**Other options.** Waiting for all new voters needs no pre-vote field, but one stalled disk would then block every drain. Letting deleted replicas vote does not help once their machines are gone.

**Tests.** `TestNewVotersElectALeaderAfterARestartWithoutTheOldOnes`, `TestVoterWithTheLongestLogLearnsTheConfigurationFromAPreVote`, `TestVotersAreNotDurableBeforeTheirRecordIs` and `TestEarlierVoterStaysUntilAMajorityHasRecordedTheChange`. `TestPowerLossAfterTwoDrainsNeedsNoOperator` runs it on processes. It first waited for the deletion, by when the shard's next idle entry had often stored the commit index. It now stops the nodes as soon as the new voters have applied the change, and failed 5 of 6 runs without the first part of the fix. Without the fix, the simulation's fault `drain-power-loss` failed 5 of 32 seeds. A shard that release 3c33107 had left without a leader served 2 s after the upgrade.

**Cost.** A deletion waits for one more fsync and probe.

**The simulation lost this mutant for a time.** After the fixes of format level 6, about 190 seeds of `drain-power-loss` all passed without the first part of the fix, where 3 of at most 12 had
failed before. In one replayed seed, the old voters deleted their replicas 1.6 to 1.9 s after the change began, so a later entry has probably stored the commit index by then. The new
comparison before a deletion was suspected, but about 25 seeds without it passed too. The fault `drained-machines` does not wait for the deletion, and
[detects the mutant again](bug-loosened-simulation.md) in 19 of 20 seeds.
