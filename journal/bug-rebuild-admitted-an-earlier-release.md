# A rebuild admitted a node that reports revoked tokens as valid

**Found by** a model-run test of the operator's tools.

**Symptom.** After `recovery rebuild` of a level-5 cluster, one machine that had started from an image with e4225d2 was a healthy member. It answered `valid`
for client secrets, and for tokens whose parent was revoked. Separately, with a vault of e4225d2, `token reissue` turned client secrets and rules into
bearer tokens, and dropped parents.

**Cause.** The required level was the minimum over the members, and a rebuild starts without members. Vault nodes were exempt from every level.

**Fix.**

- The handshake announces the exact level, and every node refuses a peer below 5 in any role. The gates of level 5, the second probe protocol, the
  subscription without uncommitted entries and three fields that only e4225d2 read are deleted.
- A node also refuses level 5 while a member is listed below 5. 61c3ceb4 would replicate to that member what this release now writes without a gate.
- The first entry that a leader evaluates at a higher level writes a `KindFormatLevel` row. The vault offers a state only to a store of that level, and that
  store takes it only if every member has the level. A vault of level 5 names no level, so its offer needs members of level 6.
- `token reissue` fails a line whose live record has another parent or kind, because a saved list can outlive the vault that wrote it.

**Where the level is recorded.**

| Option | Result |
|---|---|
| Require the vault's own level of the stores | No record is needed, but a disaster between the upgrades of the vault and the stores would refuse stores that can read the history. A vault that is older than its history would still know nothing. |
| Refuse a vault below the cluster's level | It would stop archiving whenever the live operators upgrade first. |
| A row that the sweep writes | Up to a second of entries would precede it. |
| A row in the first entry at that level (chosen) | It is exact, because the level is read after the evaluation and never falls. |

Only the last was built. It costs one read for each entry during an upgrade, and two for each term afterwards.

**Cost.** A cluster that is between e4225d2 and 61c3ceb4 must finish that upgrade, or stop completely. A gateway's checkpoint has the level, so its first
start loads from the stores.

**Kept.** The Go client still verifies `restrictions_applied` and `includes_documents`. It can meet a whole cluster of e4225d2, which would ignore those fields.

**Tests.** `TestEarlierExecutableIsRefusedInBothDirections`, `TestFirstEntryAfterAnUpgradeRecordsTheFormatLevel`, `TestRebuildNeedsMembersWithTheHistorysFormatLevel`
and `TestReissueRefusesALineThatLacksItsTokensRestrictions`. `TestReleasedDataOpensWhole` now has an archive of 61c3ceb4.

**A mistake.** The first version of the vault's side dereferenced the row without testing that it exists, and crashed on every older history.
`TestRebuildRefusesAnUncheckedImage` caught that.
