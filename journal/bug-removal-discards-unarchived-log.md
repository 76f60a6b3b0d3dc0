# Removing a store left a permanent gap in the vault

**Found by** an independent model-run test of the vault, on real processes.

**How it showed.** During a vault outage, each zone's store was drained with `--detach` and removed. The new stores had started from snapshots, so the vault never got the writes of the outage.

**Cause.** A drained store kept its replica for the vault, but only the command line waited for that. The removal looked at the groups' members alone.

**Fix.** Before a store leaves the topology, the metadata leader asks every store for its backlog. It refuses a store that keeps entries for the vault, and one that is down while no reachable store of a shard's placement has the entry that the vault needs next. The refusal is `UNAVAILABLE` if such a store has that entry, because a running vault then needs only seconds.

**Other options.** Refusing every store that is down would make a dead machine impossible to remove.

**Tests.** `TestStoreWithTheOnlyUnarchivedLogIsNotRemoved` on processes, and `TestStoreThatMayHaveTheOnlyUnarchivedLogIsNotRemoved`.

**Cost.** One probe of every store, of at most 1 s. A dead store cannot be removed while an expected vault is behind the voters' logs.
