# A merge during the cold-start wait counted as a write

**Found by** a model-run test on real processes.

**How it showed.** All stores booted from backups from just after an earlier recovery. One abandoned its old replica again, and the waiting shard committed that store's merge. The next recovery then continued
from the stores, and discarded writes that every vault copy had, in 2 of 2 runs. A disabled account's token was valid.

**Cause.** A recovery prefers the vault to a rolled-back log [without later writes](bug-rolled-back-shard-took-writes.md). Every entry with a principal counted as a write, except a vault copy's merge.

**Fix.** An entry counts only if it has an operation that a waiting shard refuses. Merges of stores and copies, acceptances and sweeps do not. The revocations of an abandoned history are merged again anyway.
The vault's copies use the same rule to [compare their offers](bug-idle-entries-won-among-the-copies.md).

**Test.** Every case of `TestEpochPrefersTheVaultToARolledBackLogWithoutLaterWrites` now commits a store's merge and an acceptance. The case on real processes passes.

**Cost.** None.
