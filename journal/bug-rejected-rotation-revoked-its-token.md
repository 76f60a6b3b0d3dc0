# A rejected rotation revoked its token

The merge of replacements below was [deleted later](merge-only-adds-revocations.md).

**Found by.** An independent model-run test of the recovery fixes. [The merge](bug-returned-machine-kept-its-revocations.md) had introduced it.

**How it showed.** Only the leader had logged a rotation when the power failed. After `trust-disk` on the other two, its repeat was rejected because of the quarantine. The third store returned, and the token was revoked.

**Cause.** The shard decided the request while an absent store could still supply an earlier attempt.

**Fix.** [In every quarantine](bug-rebuild-rejected-a-rotation.md), such a rotation is `UNAVAILABLE`, and its request ID stays undecided.

The merge then still applied the revocation without the replacement, also at an upgrade. Such a log looks the same as one whose rotation was acknowledged
with a disk that was then rolled back, so omitting it could leave a leaked token valid. A store therefore sends the replacement too. That was first rejected because one store could create tokens, but a node certificate can already write in any name.

A replica has rows and no operations, so a rotation is a revocation whose entry also created an equal token on the account. The leader copies its own row of the old token, and keeps the replacement's sequence, so that every later revocation of a name covers it.
Of several rotations in a row only the last replacement is created, since the others would be valid until their revocations arrive. The request's stored result is lost, so a repeat is recognized by the replacement's ID, or stays undecided.

**Still open:** a vault copy sends only the revocation. Nothing in its entry is signed by the cluster, and after a rebuild the cluster has no secret left with which it could have signed. So the shard cannot tell a lost rotation from one that
the holder of a vault key has invented to get an admin token. Two copies' agreement would prove it, but the copies that were reachable lack the entry. `TestRotationThatOnlyAVaultCopyHasStaysAtomic` is expected to fail.

**Test.** `TestRotationStaysUndecidedWhileAnAbsentStoreMayHaveLoggedIt`, `TestUnansweredRotationStaysAtomicAcrossTrustedDisks`, `TestReturnedStoreSendsTheReplacementOfALostRotation` and `lost_rotations_test.go`.

**Cost.** A client repeats such a rotation until its timeout.
