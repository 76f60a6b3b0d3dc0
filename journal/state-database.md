# The state database

## Problem

A store holds tens of millions of small rows next to documents of about 3 KB, must replace a whole shard
atomically, and should load 30 million tokens in a minute or two.

## Consistent views

Installing or removing a shard uses Pebble's excise, which also removes rows from open `pebble.Snapshot`s. A
reader would see half a shard. An iterator pins its memtables and files instead, so a view is one iterator, with
`SeekPrefixGE` for look-ups and a clone for each scan. It can also use the last level's Bloom filters, which
matters because issuing a token looks up an absent row. A test holds views open across an installation and a
removal.

## Crash safety without a write-ahead log

An ingestion that overlaps a memtable is recorded only in Pebble's log, so with that log off it is lost.
`DisableIngestAsFlushable` prevents this, and the applied record travels inside the ingested files. The crash test
clones the file system before every file operation, with 0, 50 or 100% of unsynced data, and checks that each
clone has exactly the rows of its applied index and at least the index that was reported durable.

## Bulk load

One database, 12 goroutines that each evaluate and write batches of 625 accounts and 9,375 tokens, 10.1 million
tokens in all, without Raft. 512 MiB cache, 64 MiB memtables. One run each, on a shared 32-core machine with a load
average of 10 to 15; the first run also had the CPU profiler on. Times are per token.

| Options | Tokens/s | Evaluation | Write | Process CPU | Level-0 sublevels at the end |
|---|---|---|---|---|---|
| 16 MiB files, level-0 threshold 4, default compaction concurrency triggers | 272,000 | 27.4 µs | 6.8 µs | 42.0 µs | 11 |
| 4 MiB files, threshold 2, one more compaction per 2 sublevels or 256 MiB of debt | 349,000 | 17.1 µs | 12.6 µs | 36.5 µs | 6 |

The guess was that memtable inserts and compactions would dominate. The first profile gave them 10% and 15%, and
gave 36% to look-ups, although there are only 1.13 per token and the filters answer 98.8% of the probes. Each
level-0 sublevel costs one more probe, with a block cache access and a memory miss, so a look-up took 13 µs.
The second row keeps level 0 shallow and is the default. Its four options were changed together, so their
separate gains are unknown, and the difference is within what this machine's noise can produce.

The longer write time in the second row suggests that the single flush goroutine is the next limit. Not tried:
larger memtables, and sorting a batch before it is inserted.

Through three stores in one process, with Raft and one shared disk (`go test ./internal/store -run none -bench
BulkLoad -benchtime 96x`), 0.9 million tokens loaded at 261,000 per second, and the validity snapshots of 12 shards
were read at 7.0 million rows per second. That is one run of 3.4 s on a busy machine, too short for compactions to
reach a steady state, so it does not predict the time for 30 million.
