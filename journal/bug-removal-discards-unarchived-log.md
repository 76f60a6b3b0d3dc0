# Removing a store left a permanent gap in the vault

**Found by** an independent model-run test of the vault, on real processes.

**How it showed.** During a vault outage, each zone's store was drained with `--detach` and removed. The new stores had started from snapshots, so the vault never got the writes of the outage.

**Cause.** A drained store kept its replica for the vault, but only the command line waited for that. The removal looked at the groups' members alone.

**Fix.** Before a store leaves the topology, the metadata leader asks every store for its backlog. It refuses a store that keeps entries for the vault, and one that is down while the reachable stores of a shard's placement lack some entry that the vault needs. The refusal is `UNAVAILABLE` if they have them all, because a running vault then needs only seconds.

**Other options.** Refusing every store that is down would make a dead machine impossible to remove.

An independent model-run test of the first fix found three more ways to a gap. It had asked only for the vault's next entry, which a voter can have without the later ones. It took an earlier release's answer for an empty backlog. And a drained store that rebooted deleted its replica before the verification let it apply its log again.

**Tests.** `TestStoreWithTheOnlyUnarchivedLogIsNotRemoved` on processes, and `TestStoreThatMayHaveTheOnlyUnarchivedLogIsNotRemoved` and `TestUnverifiedReplicaReportsItsDurableCommitIndex`.

**Cost.** One probe of every store, of at most 1 s. A dead store cannot be removed while an expected vault is behind the voters' logs, unless a forced recovery has given it up.
