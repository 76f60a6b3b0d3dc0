# A delayed stop announcement could leave a running peer marked as stopped

**Found by** a CI run on a loaded machine, in which `TestDelayedStopAnnouncementOfARestartedVoterPreventsNoSeal` timed out.

**Cause.** `DepositSeal` first recorded the caller's process, and then its stop. If a health report of the peer's next process came between the two, it found no stop to clear,
and later reports saw no change of process. If that peer then failed within `clusterStopDuration`, an orderly stop left no seal.

**Fix.** `recordStop` withdraws the stop if the recorded process has changed meanwhile. It costs one atomic load.

**Test.** The same test. With a temporary pause of 300 ms between the two steps, it failed its only run before the fix, and passed five after it.
