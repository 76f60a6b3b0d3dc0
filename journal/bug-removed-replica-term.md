# A replica that was removed with a higher term never rejoined

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A store campaigned during a one-way cut, and its replicas were moved away. When they were to move back, it never created them.

**Cause.** It ignored heartbeats below the term that the removed replica had left behind, and nothing told the leader.

**Fix.** The store answers such a heartbeat with its term, as a running replica would, and the group elects a leader above it.

**Other options.** Creating the replica anyway would not work while a voter is down, because a learner is then verified only by a leader of the highest term.

**Tests.** `TestReplicaThatWasRemovedWithAHigherTermRejoins`.

**Cost.** One election.
