# Restarts could move the vault's clock ahead unnoticed

**Found by** a model-run review of the code, with a unit test: 350 restarts of 59 minutes each moved the clock by 14.3 days.

**How it showed.** History in a directory store expired early, without `clock_unconfirmed`.

**Cause.** The guard believed each downtime under an hour, and each process's forward shift under 10 minutes, and started anew in every process.

**Fix.** Every manifest signs the sum of the advances that no monotonic clock measured. Expiry subtracts it, so it is never early by
even one such step. Above 24 hours the clock counts as unconfirmed, so that the delay cannot grow silently. `clock confirm` resets the sum.

**Test.** `TestSmallClockStepsAcrossRestartsExpireNothing`.

**Cost.** History is kept longer by the node's summed downtime, at most a day. Advances before the upgrade are not known.
