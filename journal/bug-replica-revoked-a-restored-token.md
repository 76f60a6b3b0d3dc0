# An abandoned replica revoked a restored token

**Found by** an independent model-run test of the operator's tools. [The report of deleted tokens](bug-repeated-issuance-escaped-revocation.md) had introduced it.

**How it showed.** A token was issued after a prefix revocation, deleted, and restored after a `trust-disk` of the second release. The upgrade revoked it.

**Cause.** A replica has no sequence for a deleted token, and reports it with the last surviving one, which is 1 for a recovery of that release. The shard took every row above that for a repeated issuance.

**Fix.** A repeat follows the loss, so a row from before the epoch's start is the original, unless the stores were rolled back. A replica also reports no token for a recovery that its own history continues; that case was found by reading, and has no test.

**Test.** `TestReplicaRevokesNoRestoredTokenThatItHasDeleted` failed before the fix.

**Cost.** None.
