# Backups from before the bootstrap served an empty shard

**Found by** a model-run review, and then shown on real processes.

**How it showed.** All stores returned to backups that had a store ID but no topology, while the vault was unusable. They learned the topology from a gateway, and created their first replicas again.
An existing account was not found, and a write was acknowledged.

**Cause.** An empty replica of a first voter skipped the [cold-start wait](cold-start-hold.md), whenever it was created.

**Fix.** The first topology lists the incarnation of each store that answered the bootstrap's probe. Only that incarnation skips the wait. A restored disk always starts a later one.

| Option | Why not |
|---|---|
| Exempt only the incarnation that created the data directory | A cluster whose machines reboot before the bootstrap would need the vault. |
| A flag in the probe, kept in memory | A repeated bootstrap command would set it on restored stores before it finds the topology. |

**Test.** `TestColdStartRuleForABootstrap`, with a mutant.

**Cost.** One more field in the topology. If most stores reboot between the plan and their first replicas, or a node of 61c3ceb4 plans the bootstrap, the shards wait for the vault.
