# After a rebuild, a rejected rotation revoked its token

**Found by.** An independent model-run test of [the same fix for trusted disks](bug-rejected-rotation-revoked-its-token.md).

**How it showed.** Only one vault copy had archived an unanswered rotation, and the cluster was rebuilt without it. The repeat got `FAILED_PRECONDITION`, so the caller kept its token. The copy returned, and the token was revoked.

**Cause.** The rotation stayed undecided only while a former voter was unconfirmed. A rebuild knows no former voters, and vault copies were not considered.

**Fix.** A rotation that the quarantine prevents is always `UNAVAILABLE`. Counting pending copies would miss a former store that returns after a rebuild.
A copy's merge still applies the revocation without the replacement.

**Test.** `TestRotationStaysUndecidedWhileAnAbsentStoreMayHaveLoggedIt`. The rebuild test in `tests/recovery_test.go` expected the rejection, and now expects the unknown outcome.

**Cost.** In every quarantine, a client repeats such a rotation until its timeout.
