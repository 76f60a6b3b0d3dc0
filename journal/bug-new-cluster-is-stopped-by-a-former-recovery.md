# A cluster that was bootstrapped again is stopped by the former one's recovery

**Found by** an independent model-run test of [the evidence of a later history](bug-later-history-is-ignored.md).

**Symptom.** Against the documentation, empty stores were bootstrapped beside the vault of a cluster that had once been recovered. `vault epoch open` exited with 0, and checks and writes stayed refused. The second release serves after the same steps.

**Cause.** A new cluster has epoch 0, so the vault takes its archived epoch for a later one, and that evidence is final.

**Open.** No fix was built. Letting an opened epoch withdraw the evidence would also let stores that a recovery left out answer again. The runbook now names the case.

**Test.** `TestOpenedEpochAcceptsANewClusterAfterARecoveryOfTheFormerOne` is expected to fail.
