# A recovered shard lacked a revocation that the other shards had

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A prefix was revoked while the vault and one store were down, and the shard's other two disks were then lost. After `recovery accept`, its tokens under the prefix were valid, although another shard had the revocation.

**Cause.** Every merge read only the recovered shard's own history. A revocation by SHA-256 is on every shard too.

**Fix.** The acceptance reads those rows from every reachable store, and sends each shard the ones of its missing interval and of the 16 minutes before, since the shards commit at different times. The leader derives the sequence. It covers the whole source, unless that
may have the shard's own part or continued after a rollback; it then covers the tokens from before the commit time, and spares their replacements. A wildcard now records its commit time, also revokes an imported token, and brings back its tombstone.

**Tests.** `TestRecoveredShardTakesRevocationsFromTheOtherShards`, on processes, fails without the fix. `TestPrefixRevocationOfAnotherShardSparesItsReplacements`.

**Cost.** An acceptance scans every store's prefix revocations and tombstones. Such a revocation that was `UNAVAILABLE` because the shard was down takes effect then. Rows of earlier releases have no commit time, and are not sent.

## Revocations that the first fix missed

The first three were found by a model's reading, and the others by an independent model-run test of the operator's tools.

| Valid after the acceptance | Cause | Fix |
|---|---|---|
| Every token, if the other shards were down during it | Nothing read their rows again. | Each leader sends its rows to every accepted shard, once in each process and epoch, and after it has merged lost revocations itself. |
| Every token, if the lost part was the repeat of an interrupted revocation | The interval began only 5 s early. | It begins as early as a request ID is remembered. A wildcard has no request ID, so a repeat after 10 minutes renews its time. |
| The replacement of a merged rotation, and a deleted token that a restore recreated | The bound was the source's end, or the last existing token. | It is the epoch's start, or just below the first later token. |
| An imported secret whose import was lost too, and then repeated | An import ignored the wildcard. | It returns `REVOKED`. |
| An imported secret that was deleted, and then restored | The merge skipped deleted tokens. | It revokes them by ID. |

Recording the stores that an acceptance missed was not built: a restarted replica answers before it has replayed its log, and a leader does not. Nothing is sent during a quarantine, or after `trust-disk` has proved that no write is lost.

**Tests.** `TestShardThatReturnsAfterTheAcceptanceSendsItsPrefixRevocation`, on processes, and `TestPrefixRevocationOfAnotherShardCoversAMergedReplacement`, `TestPrefixRevocationOfAnotherShardCoversADeletedToken`,
`TestWildcardOfAnotherShardCoversImportedTokensThatHaveNoRow` and `TestLateRepeatOfAWildcardRenewsItsCommitTime`. All failed before.

**Cost.** In a cluster that has had a recovery, a new leader scans its tombstones once for each recovered shard. The rows cannot tell an interrupted revocation that began on this shard from a second one that ended here.
So a recovery within 16 minutes of the first kind also revokes the tokens that this shard issued during the interruption, as the last shard does.
