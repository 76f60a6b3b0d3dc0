# Checks stopped with the leader while a replica moved

**Found by** an independent model-run test of the core protocol.

**Symptom.** A voter was being drained, and the leader was paused. Barrier checks were refused until the election, although two of three voters were up.

**Cause.** The gateway probed the stores of the placement, which names the target of a move from its start. That store is still a learner, and the voter that it replaces was never asked.

**Fix.** The gateway also probes the voters that the last reply named, and the leader. The leader covers a gateway that starts while no store of the placement has a replica yet. Whom it asks has no effect on safety: the replies say who counts.

**Tests.** `TestChecksContinueWithoutALeaderDuringAMove`.

**Cost.** One more probe per moving replica.
