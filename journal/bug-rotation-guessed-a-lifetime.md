# A rotation replaced a 30-day token with one of a minute

**Found by** an independent model-run test of the clients.

**Symptom.** Holders retried the rotations of deleted tokens while an operator restored them. 12 of 20 got a token that lasted a minute.

**Cause.** If the read of the lifetime found no token, the Go client [sent a placeholder](bug-deleted-import-rejects-a-batch-of-rotations.md) and relied on the shard's rejection. The token could appear in between. A gateway likewise sent the remaining lifetime.

**Fix.** Both send a new ID with an expiry of zero, which the shard of every release rejects; this one gives `NOT_FOUND`. Omitting the operation instead would leave its rejection unrecorded, and change what a repeat sends to each shard.

**Test.** `TestRotationOfATokenThatHasJustAppearedKeepsItsLifetime`, on processes. It failed before the fix.

**Cost.** None.
