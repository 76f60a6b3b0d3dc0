# A recovered shard lacked a revocation that the other shards had

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A prefix was revoked while the vault and one store were down, and the shard's other two disks were then lost. After `recovery accept`, its tokens under the prefix were valid, although another shard had the revocation.

**Cause.** Every merge read only the recovered shard's own history. A revocation by SHA-256 is on every shard too.

**Fix.** The acceptance reads those rows from every reachable store, and sends each shard the ones of its missing interval and of the 5 s before, since the shards commit at different times. The leader derives the sequence. It covers the whole source, unless that
may have the shard's own part or continued after a rollback; it then covers the tokens from before the commit time, and spares their replacements. A wildcard now records its commit time, also revokes an imported token, and brings back its tombstone.

A longer interval would cover a revocation that was interrupted for over 5 s and completed last on this shard. But it would revoke the valid tokens of one that started here, so it was not built.
Nor are the rows read again when a store returns after the acceptance (`TestShardThatReturnsAfterTheAcceptanceSendsItsPrefixRevocation`, allowed to fail).

**Tests.** `TestRecoveredShardTakesRevocationsFromTheOtherShards`, on processes, fails without the fix. `TestPrefixRevocationOfAnotherShardSparesItsReplacements`.

**Cost.** An acceptance scans every store's prefix revocations and tombstones. Such a revocation that was `UNAVAILABLE` because the shard was down takes effect then. Rows of earlier releases have no commit time, and are not sent.
