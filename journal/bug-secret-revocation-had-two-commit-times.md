# A repeated revocation of a secret returned another commit time

**Found by** three independent model-run checks of recorded histories.

**Symptom.** The revocation of a secret succeeded during a fault, and its repeat with the same request ID returned a later `commit_time`.

**Cause.** The tombstone commits ahead of the request, without its ID. If the request's own entry then timed out, the gateway [reported the tombstone's result](bug-rejected-request-writes-tombstone.md), which no row records.

**Fix.** That outcome is now `UNAVAILABLE`. A repeat also no longer writes the tombstone again.

**Test.** `TestRepeatedRevocationOfASecretReturnsItsFirstCommitTime`, on processes, sweeps the call's timeout across both commits. It failed before the fix.

**Cost.** Such a call is repeated once more.
