# An empty copy never refilled a history larger than its data directory

**Found by** an independent model-run test of the vault.

**How it showed.** With a 192 MiB data directory and 256 MiB of history that did not start at sequence 1, the refill reached `disk_full`,
discarded everything and began again, although the object store had room.

**Cause.** Only the hash at a gap's end vouches for a run that does not start at its beginning, so the whole run was staged before any of it
was sealed.

**Fix.** A backfill stages at most half of the free space above the minimum. If the run is longer, the node asks for as many of its last
entries as fitted, and so fills the gap backwards, each part ending at an archived hash. Taking another copy's oldest image first and
filling forwards would transfer less, but would seal entries that no hash of this copy vouches for.

**Tests.** `TestEndOfAGapThatExceedsTheDataDirectoryIsBackfilled`.

**Cost.** Such a refill transfers about 2.3 times the history, by calculation, because each part follows an attempt that was too long.
