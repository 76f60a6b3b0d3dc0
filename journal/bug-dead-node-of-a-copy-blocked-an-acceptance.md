# One dead node of a divided copy blocked an acceptance

**Found by** a model-run test of the operator's tools.

**How it showed.** After a rebuild, `recovery accept --allow-missing-copies` waited for its timeout, and the dead node's shards stayed quarantined.

**Cause.** An acceptance always waits for a reachable copy, and a copy counted as reachable for every shard while any of its nodes called.

**Fix.** A copy that has lately reported other shards, but not this one, is missing for this one. A copy that has reported no shard yet still counts as reachable.

**Tests.** `TestCopyIsSilentForTheShardsOfItsStoppedNode` and `TestCopyIsUnreachableForAShardThatItReportsToNoStore`.

**Cost.** One more field in the stores' inventory. A store of 61c3ceb4 omits it, and the acceptance then waits as before.
