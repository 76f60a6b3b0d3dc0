# A cluster that was bootstrapped again is stopped by the former one's recovery

This fix was [deleted later](fork-needs-a-recovery.md).

**Found by** an independent model-run test of [the evidence of a later history](bug-later-history-is-ignored.md).

**Symptom.** Against the documentation, empty stores were bootstrapped beside the vault of a cluster that had once been recovered. `vault epoch open` exited with 0, and checks and writes stayed refused. The second release serves after the same steps.

**Cause.** A new cluster has epoch 0, so the vault takes its archived epoch for a later one, and that evidence is final.

**Fix.** Letting an opened epoch withdraw all such evidence would also let stores that a recovery left out answer again. But their first entry precedes that recovery, and a new cluster's follows it. A store
now takes a recovery from before its first entry for a fork, which a later opening settles. A store without any entry ignores the evidence, because it cannot tell and has nothing to answer from.

**Tests.** `TestOpenedEpochAcceptsANewClusterAfterARecoveryOfTheFormerOne`, which was expected to fail, and `TestOnlyARecoveryFromBeforeTheBootstrapCountsAsAFork`.

**Cost.** Such a cluster takes writes again. As in the second release, the vault keeps an `epoch_pending` alarm while the cluster is below its sequences.
