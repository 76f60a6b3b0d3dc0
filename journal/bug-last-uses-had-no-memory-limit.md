# The last uses of tokens had no limit on their memory

**Found by** a model-run test, which issued, checked and deleted 3 million tokens with a lifetime of 89 days.

**Cause.** Each store kept a map entry of about 30 bytes for every token that was ever checked, until it expired. No quota counts deleted tokens. Existing tokens had no limit either: 30 million would take 0.9 GB.

| Option | Verdict |
|---|---|
| Drop the uses of tokens that the replica lacks | Not built. A replica can lag, and a restore brings a deleted token back, which would then be listed as unused. It would not bound the existing tokens. |
| Evict the oldest uses, and move the start of the tracking | Not built. A large registry, or one writer, would make "unused for 90 days" unknown for everyone. |
| A Pebble database | Not built, [for its CPU time](last-use.md). |
| One sorted file that each spill rewrites | Not built. With 2.5 million tokens per shard, each record would be written about 50 times. |
| **Sorted files of geometrically growing sizes** | Chosen. It loses no use. A deleted token already keeps a larger marker on the disk until it expires. |

**Fix.** The tables share 24 MiB. A full one becomes a sorted *run*, which is merged with the runs of up to twice its size. A look-up reads one block of 4 KiB per run. A spill that fails, or a run that cannot be read, moves the start of the tracking.
The file of recent uses keeps its format, and the state file's size now includes the runs. So an earlier release that opens the directory sees a mismatch, and reports unknown.

**Tests.** `TestUsesOfDeletedTokensFitTheMemoryLimit`, `TestUsesBeyondTheMemoryLimitStayKnown` and `TestUseThatLeftTheMemoryAndWasLostIsUnknown`. The original case now leaves 9 MiB in the heap, and none after a restart.

**Cost.** A store syncs one file for each 52,000 reported uses with 12 shards, and a listing reads its last uses from the disk. `BenchmarkUse`, which includes three stores, took 344 to 384 ns per use against 241 to 305 ns, in three alternating runs on a busy machine.
