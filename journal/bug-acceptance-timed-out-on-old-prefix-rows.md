# An acceptance timed out on the prefix revocations of an earlier release

**Found by.** An independent model-run test of the operator's tools. [The merge of rows without a commit time](bug-shared-revocation-lost-on-one-shard.md#a-row-without-a-commit-time) had introduced it, and no release had it.

**How it showed.** 3c33107 revoked 1,000 prefixes and created 20,000 accounts on 12 shards. After an upgrade and a forced recovery, `recovery accept` had not finished after 300 s, so the quarantine stayed.

**Cause.** For each row without a commit time, however old, each replica searched its log and read up to 1 MiB to use one entry. The scan ignored its context, so each retry added another.

**Fix.** The scan sorts those rows by sequence, and a binary search skips those from before the loss interval. It skips a row only if an entry at or after its sequence is known to be too old, because a replica's entries can have a gap.
The store caches its last read, so the remaining rows read each entry once, and it stops when the context ends. Skipping alone would not have been enough: in the reported case every row was inside the interval.

**Tests.** `TestSharedRevocationScanDoesNotRereadTheLogForEachRow` counts file reads for 200 rows: 22,009 without the fix and 210 with it. `TestSharedRevocationScanSkipsEntriesBeforeTheLossInterval` counts look-ups, and also failed before.
`TestSharedRevocationScanFindsEntriesOnBothSidesOfALogGap` and `TestEntryFinderFailsAfterCancellation` cover the rest. On processes, the acceptance then took 0.6 s, in one run.

**Cost.** A scan holds one shard's rows without a commit time in memory. It can still read the log of the loss interval once.
