# A merge revoked a deleted token from after a rollback

**Found by** a model's reading of the code, and reproduced in a unit test. It was not shown on processes.

**How it showed.** Rolled-back stores issued a token under a name whose revocation they had lost, and it was then deleted. A vault copy's merge revoked its ID, so no restore could bring it back.

**Cause.** The copy selected the revocation's tokens by sequence, and has those of both histories.

**Fix.** After a rollback it omits the tokens that were created after the revocation.

**Test.** `TestLostRevocationSparesADeletedTokenFromAfterTheRollback` failed before the fix.

**Cost.** None. A revocation of an earlier release has no time, and selects as before.
