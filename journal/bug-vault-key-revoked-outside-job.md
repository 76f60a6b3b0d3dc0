# A vault node's key could revoke anything during any restore

**Found by.** A model-run review of the code.

**How it showed.** An unapproved job for one range, on a cluster without a recovery, let a caller with a vault node's key revoke another prefix.

**Cause.** `ApplyLostRevocations` required only that some job was open.

**Fix.** It takes rows in the job's range, and others only where a [merge](bug-returned-machine-kept-its-revocations.md) would. It cannot refuse everything without a recovery, because an undetected rollback also loses revocations, and the restore must not revive those tokens. A missing revocation of a wider prefix fails the job.

**Test.** `TestJobRevokesNothingOutsideItsRange`, `TestCopyRevokesOnlyEarlierTokensAndOnlyOnceInAnEpoch`.

**Cost.** After an undetected rollback, a restore reapplies only the revocations of its range, although its plan counts all.
