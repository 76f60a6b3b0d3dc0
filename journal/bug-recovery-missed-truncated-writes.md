# A recovery missed the writes in a truncated log

**Found by** a model's reading of [an earlier fix](bug-rolled-back-shard-took-writes.md). A deterministic test then showed it.

**How it showed.** A shard lacked the vault's newest entry after a rollback, had served since, and had truncated those writes from its log. A forced recovery continued from the vault. With the same writes still in the
log, it continued from the stores. So it could give up days of writes to regain seconds.

The revocations were not lost, and the test now asserts that. The store saves its replica as abandoned, and merges them. The other writes were in the reported interval.

**Cause.** The recovery looked for a write only in the retained log, and took none there for none at all.

**Fix.** If the log does not reach back to the vault's entry, the store scans its accounts and tokens. A revision above the last sequence that both histories are known to share is a write, and the stores are then the source.

| Option | Result |
|---|---|
| Refuse, and let the operator choose | Not built. A shard that has only waited would be refused too, and the operator knows less than the store. |
| Record the time of the last write in the shard | Not built. It is exact, but adds work to the write path, and released data lacks it. |
| **Read the rows' revisions** | Chosen. It changes no format. |

**Test.** The cases `later written`, `later issued` and `later revoked` of `TestEpochPrefersTheVaultToARolledBackLogWithoutLaterWrites`. The first failed before the fix.

**Cost.** Only a recovery of a shard that may have been rolled back scans. That took 0.08 s for 200,000 tokens and 1.0 s for 2 million, in one run each on a busy machine. No timeout covers the scan.

**What remains.** Two histories with writes cannot both continue. The scan does not see a deletion, so a history whose only truncated writes are deletions and revocations gives way to the vault's. Its deletions are then
in the interval that the operator must repeat.
