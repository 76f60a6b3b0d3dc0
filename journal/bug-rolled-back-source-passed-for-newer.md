# A rolled-back source passed for the newer history

**Found by** a model-run test on real processes, as three bugs of `trust-disk --without-vault`. Each showed in 2 of 2 runs.

| Case | How it showed |
|---|---|
| Five of six voters boot from backups and elect a leader. The intact sixth returns after the command. | Its log counted as included, so it sent no revocation and ended the quarantine. A revoked token was valid in a healthy cluster. |
| The vault returns during the quarantine with a lost disable, and then the absent store with a backup. | The quarantine ended by itself, and the disabled account's token was valid. |
| Backups wait for 15 s before the command. | `missing_since` was 18 s after a lost disable, so an operator who repeated the interval would miss it. |

**Cause.** A waiting shard holds elections and commits idle entries, so its history grows in term, sequence and time. A recovery allowed for that only if an observer had contradicted the shard before the plan.
Later evidence counted only if it was a missing revocation.

**Fix.** A vault copy or an abandoned replica now starts its merge with the ends of its committed history. The leader compares each with the source of the recovery that it precedes:

- If the shard's discontinuities exclude it, the row records the divergence, as an earlier contradiction would have. The replica then sends its revocations, and `missing_since` moves back.
- If it is excluded, or lies beyond the source's end, only an acceptance ends the quarantine.

That needs a witness. So a seed also starts the interval at the first discontinuity after its last write, if any replica of the shard has not ended its cold-start wait.
It does the same for a contradicted shard. I had first trusted the contradiction's time. An existing test then failed, because a returning replica moved `missing_since` back by 7 s: a gateway's time is only an
upper bound, and had followed the entries after the rollback. So that start had been wrong before, too.

| Option | Result |
|---|---|
| Never end a quarantine without an acceptance | Not built. It fixes only the second case: the intact store would still count as included, and `missing_since` would still be late. Every reboot during an outage would need a further command. |
| Compare the end of the replica's whole log | Not built. A deposed leader's uncommitted entries would take effect, and prolong the quarantine. An abandoned replica now saves its committed position instead. |
| Put the source's discontinuities into the recovery row | Not built. The row keeps 17 recoveries, and every gateway receives it. |
| Commit no idle entry during a wait | [Tried before](bug-rolled-back-shard-took-writes.md). The vault needs those entries, and the terms would still grow. |
| **The leader compares committed ends** | Chosen. One rule covers stores and copies, and reuses the handling of a divergence. |

**Tests.** `TestCommittedEndThatTheSourceLacksProlongsATrustedQuarantine` and `TestLossOfAWaitingShardStartsBeforeItsIdleEntries`. The three cases on real processes now pass.

**Cost.** A merge sends one position for each extent or replica, and a replica makes one more call. The seed of a waiting shard reads its log back to the last write. If that is truncated, it
[scans the accounts and tokens](bug-recovery-missed-truncated-writes.md). The reported interval of an idle shard can start at an ordinary election before the rollback.

**What remains.** A replica that 61c3ceb4 has abandoned has no committed position, and a copy or leader of that release makes no such comparison. `accept` checks `--missing-since` before it waits for the copies.
So it misses a start that moves back during that wait, which takes a shard that has served after its rollback.
