# A finished restore was open again after a recovery

**Found by.** An independent model-run check of recorded histories.

**How it showed.** A recovery lost the end of a job. The job was open again, and blocked its range.

**Cause.** Only a job's runner cancelled it after a recovery, and the runners had ended.

**Fix.** After its [merge](bug-returned-machine-kept-its-revocations.md), each copy cancels the jobs that the shard opened before the epoch, approved or not.

**Test.** `TestRestoreWhoseEndARecoveryLostIsCancelled`.

**Cost.** None.
