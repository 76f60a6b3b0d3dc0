# A store without its Raft log could not be drained

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A store that had lost `raft/` bootstrapped a shard that had moved away, and its next drain never ended.

**Cause.** A bootstrapped replica has commit index 1 and no state. That looked like entries that were waiting to be applied, and so were kept for the vault.

**Fix.** A replica without entries is removed without waiting for the vault.

**Other options.** Bootstrapping only placed groups misses a store with an old topology, and would leave a moved shard's rows in the state database.

**Tests.** `TestStoreWithoutItsRaftLogKeepsNoShardThatHasMoved`, on processes.

**Cost.** None.
