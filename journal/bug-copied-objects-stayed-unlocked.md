# Copied objects stayed unlocked

**Found by.** A model-run review of the journal's known limits.

**How it showed.** Objects that were copied into a bucket which still had the copy's older ones never got a lock, and no command showed it.

**Cause.** The first lock pass ended at the first segment with its signed version ID, and took the later ones to be originals too.

**Fix.** The first pass of a process visits every manifest after its stored cursor, which is valid for one storage location only. The cursor of 61c3ceb4 is ignored, so each node repeats the pass once. `vault verify` and the
rotating verification read each object's lock, and set a missing one. That covers an object which is put back below the cursor.

**Tests.** `TestEveryObjectThatLacksItsLockGetsOne`, and `TestObjectsThatAreCopiedIntoABucketWithOlderOnesAreLocked` with MinIO.

**Cost.** Each verified object takes one more request. A node without a local index reads the lock of every object once, in the background. Neither was timed.
