# The vault's index ignored the minimum free space

**Found by.** A model-run test on 30 machines, and then on one.

**How it showed.** Segments stopped at a minimum of 256 MiB, and the local index then filled the disk to zero.

**Cause.** Only appends checked the free space. Pebble's flushes and compactions of what had been appended came later.

**Fix.** Ingest stops early enough for them: it reserves twice the memtables and the tables that a compaction can rewrite. The space that the stores' quotas see excludes that reserve. An index file is written only if it fits above the minimum.
Refusing compactions instead, as a store does, would leave a replay at the start waiting for level 0.

**Test.** `TestIngestLeavesTheMinimumAndTheSpaceForACompactionOfTheIndex`.

**Cost.** Archiving stops earlier, by at most 256 MiB, level 0 and 2 GiB. Space that another program takes is not covered.

**The same kind, found by a model-run review.** Each shard compared the free space with the minimum before its write, without the size of that write or of the others'. A hundred shards that catch up write
400 MiB at once, and index files are larger still. Each write now reserves its size first (`TestShardsReserveTheSpaceOfTheirFrames`), which costs two atomic additions per frame.
