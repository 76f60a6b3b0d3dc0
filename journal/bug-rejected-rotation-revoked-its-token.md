# A rejected rotation revoked its token

**Found by.** An independent model-run test of the recovery fixes. [The merge](bug-returned-machine-kept-its-revocations.md) had introduced it.

**How it showed.** Only the leader had logged a rotation when the power failed. After `trust-disk` on the other two, its repeat was rejected because of the quarantine. The third store returned, and the token was revoked.

**Cause.** The shard decided the request while an absent store could still supply an earlier attempt.

**Fix.** [In every quarantine](bug-rebuild-rejected-a-rotation.md), such a rotation is `UNAVAILABLE`, and its request ID stays undecided.

**Still open:** the merge applies the revocation without the replacement. The same test showed that for an upgrade, which merges the abandoned replicas of earlier recoveries. Such a log looks the same as one whose rotation was acknowledged
with a disk that was then rolled back, so omitting it could leave a leaked token valid. Sending the replacement too would let one store create tokens.

**Test.** `TestRotationStaysUndecidedWhileAnAbsentStoreMayHaveLoggedIt`, and `TestUnansweredRotationStaysAtomicAcrossTrustedDisks`, whose last assertion is expected to fail.

**Cost.** A client repeats such a rotation until its timeout.
