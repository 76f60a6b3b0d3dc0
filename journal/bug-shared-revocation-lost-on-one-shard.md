# A recovered shard lacked a revocation that the other shards had

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A prefix was revoked while the vault and one store were down, and the shard's other two disks were then lost. After `recovery accept`, its tokens under the prefix were valid, although another shard had the revocation.

**Cause.** Every merge read only the recovered shard's own history. A revocation by SHA-256 is on every shard too.

**Fix.** The acceptance reads those rows from every reachable store, and sends each shard the ones of its missing interval and of the 16 minutes before, since the shards commit at different times. The leader derives the sequence. It covers the whole source, unless that
may have the shard's own part or continued after a rollback; it then covers the tokens from before the commit time, and spares their replacements. A wildcard now records its commit time, also revokes an imported token, and brings back its tombstone.

**Tests.** `TestRecoveredShardTakesRevocationsFromTheOtherShards`, on processes, fails without the fix. `TestPrefixRevocationOfAnotherShardSparesItsReplacements`.

**Cost.** An acceptance scans every store's prefix revocations and tombstones. Such a revocation that was `UNAVAILABLE` because the shard was down takes effect then.

## Revocations that the first fix missed

The first three were found by a model's reading, and the others by an independent model-run test of the operator's tools.

| Valid after the acceptance | Cause | Fix |
|---|---|---|
| Every token, if the other shards were down during it | Nothing read their rows again. | Each leader sends its rows to every accepted shard, once in each term and epoch, and after it has merged lost revocations itself. |
| Every token, if the lost part was the repeat of an interrupted revocation | The interval began only 5 s early. | It begins as early as a request ID is remembered. A wildcard has no request ID, so a repeat after 10 minutes renews its time. |
| The replacement of a merged rotation, and a deleted token that a restore recreated | The bound was the source's end, or the last existing token. | It is the epoch's start, or just below the first later token. |
| An imported secret whose import was lost too, and then repeated | An import ignored the wildcard. | It returns `REVOKED`. |
| An imported secret that was deleted, and then restored | The merge skipped deleted tokens. | It revokes them by ID. |

Recording the stores that an acceptance missed was not built: a restarted replica answers before it has replayed its log, and a leader does not. Nothing is sent during a quarantine, or after `trust-disk` has proved that no write is lost.

**Tests.** `TestAcceptanceNamesAnAbsentShardWhichSendsItsPrefixRevocationLater`, on processes, and `TestPrefixRevocationOfAnotherShardCoversAMergedReplacement`, `TestPrefixRevocationOfAnotherShardCoversADeletedToken`,
`TestWildcardOfAnotherShardCoversImportedTokensThatHaveNoRow` and `TestLateRepeatOfAWildcardRenewsItsCommitTime`. All failed before.

**Cost.** In a cluster that has had a recovery, a new leader scans its tombstones once for each recovered shard. The rows cannot tell an interrupted revocation that began on this shard from a second one that ended here.
So a recovery within 16 minutes of the first kind also revokes the tokens that this shard issued during the interruption, as the last shard does.

## A later repeat, and a deleted replacement

An independent model-run test of those fixes found two more.

**An interrupted repeat hid the lost revocation.** Repeated in the quarantine while the recovered shard had no leader, it overwrote the other shard's row with a time after the interval.
The acceptance now sends later rows too, and they cover only the tokens from before the recovery (`TestPrefixRevocationFromAfterTheRecoveryStandsForTheOneItOverwrote`). The leaders send those up to the acceptance, whose time
the recovery row now has (`TestSharedLossIntervalEndsAtTheAcceptance`). Without that bound, any interrupted revocation would take effect at a restart months later.

**The new bound revoked deleted replacements** of a revocation whose shards had committed over 5 s apart. It now passes the last earlier token only if the shard cannot have its own part (`TestSlowPrefixRevocationOfAnotherShardSparesADeletedReplacement`).

**That spared a deleted token from between two revocations** of one prefix within 16 minutes, if only other shards had the second. The shard's rows were the same in both cases, since a deleted token keeps no time.
A prefix's row now has hashes of its last 16 requests, so a shard knows whether it has committed the other's. A list is needed because concurrent revocations commit in any order. It costs 8 bytes for each request, and earlier releases ignore the field.
`TestSecondPrefixRevocationOfAnotherShardCoversADeletedToken` covers it. On processes, the restored token was valid without the fix and revoked with it, in one run each.

A creation time in each token's marker was considered instead. Every new leader would then scan all markers, after any recovery that followed a prefix revocation.

**Open** if an earlier release wrote or sends either row, which then has no hashes (`TestSecondPrefixRevocationOfAnEarlierReleaseCoversADeletedToken`, expected to fail). Only the other shard's last request is compared, so the same holds if a late repeat of the first revocation followed the second there.

## A row without a commit time

A release before 31139cc recorded no commit time in a prefix's row, so that was never sent. Those releases wrote no wildcards.

**Fix.** The store takes the time from the entry at the row's sequence, in its Raft log or saved entries, if that entry wrote the row (`TestPrefixRevocationOfAnotherShardIsMergedWithoutACommitTime`, `TestEntryFinderReadsTheLogOfAnEarlierProcess`).
On processes, with a revocation that 3c33107 wrote, the token was valid after the acceptance without the fix and revoked with it, in one run each. The first version read the log for each such row, which [made the acceptance time out](bug-acceptance-timed-out-on-old-prefix-rows.md).

**Open** once every store has truncated the entry, which takes the vault's acknowledgement and `raft.retained_log_size` of later writes (`TestPrefixRevocationWithoutACommitTimeIsMergedAfterLogTruncation`, expected to fail).
Sending the row anyway would let a revocation that was interrupted months ago revoke every token issued since. The vault has the time, but asking it needs a new call, which was not built.

## A wildcard that survived alone

The same test ended the source's log between a wildcard and the revocation of its native token, which stayed valid. The merge searched only for wildcards that the shard lacked. It now also searches for a shared one
from before the epoch, and then marks its row, so that no repeat scans the markers again (`TestSurvivingWildcardRevokesTheTokenWhoseOwnRevocationIsLost`).

## A tombstone that was never lost

The same test repeated a revocation by SHA-256 after an acceptance, and got `REQUEST_ID_REUSED`. The wildcard had brought a tombstone to a secret with an alias, so the gateway resolved the repeat differently.
Such a secret now gets none (`TestSecretWithAnAliasGetsNoImpliedTombstone`).

## A former leader, and a refused acceptance

A further independent model-run test found two faults in those fixes. A store that led a shard again did not send what another leader had merged meanwhile, so it now sends in each term. `TestFormerLeaderForwardsARevocationThatAnotherLeaderHasMerged`, on processes, fails without that.
And marking a surviving wildcard counted as a lost write, so after a refused acceptance a trusted quarantine no longer ended by itself. The mark is now written apart from the merged rows, and `TestSurvivingWildcardRevokesTheTokenWhoseOwnRevocationIsLost` covers that.
