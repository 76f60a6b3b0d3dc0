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
The second row keeps level 0 shallow and was the first default. Its four options were changed together, so their
separate gains are unknown, and the difference is within what this machine's noise can produce.

The longer write time in the second row suggests that the single flush goroutine is the next limit. Not tried:
larger memtables, and sorting a batch before it is inserted.

Through three stores in one process, with Raft and one shared disk (`go test ./internal/store -run none -bench
BulkLoad -benchtime 96x`), 0.9 million tokens loaded at 261,000 per second, and the validity snapshots of 12 shards
were read at 7.0 million rows per second. That is one run of 3.4 s on a busy machine, too short for compactions to
reach a steady state, so it does not predict the time for 30 million.

## Compactions at the standard load

The threshold above was chosen for a bulk load, and was the worst one for the standard load. There documents fill a memtable
every 5 s, with only 3 MB of keys, which span every shard. Each flush then rewrote the whole base level: 2.7 GB of tables for
265 MB of input. `BenchmarkStandardWrites` writes one replica's rows and does a third of the look-ups, on 3 million tokens, and
waits for compactions. One run of 600,000 writes each, on the shared machine; CPU includes generating the rows:

| Sublevels before a compaction | Other settings | CPU per write | Bytes written per write |
|---|---|---|---|
| 1 | | 123 µs | 7,071 |
| 4 | | 67 µs | 3,738 |
| 4 | 64 MiB base level, 16 KiB blocks | 65 µs | 4,061 |
| 4 | 128 MiB memtables | 43 µs | 2,928 |
| 8 | | 54 µs | 3,698 |
| 8 | 1 GiB base level | 57 µs | 3,839 |
| 8 | No compression, 16 KiB blocks | 56 µs | 4,430 |
| 6 | Buffered file writes; two runs | 63, 49 µs | 3,638, 3,561 |

The last row is the default. Look-ups took 12 to 15 µs per write in the first seven rows, so the deeper level 0 cost them little.
Larger memtables are better still, but take 128 MiB more from the block cache; `store.memtable_size` selects them. A quarter of the
first profile was system calls, most of them Pebble's 4 KiB writes, which `internal/base/yieldfs` now buffers.

## Documents inline or in blob files

`go test ./internal/store/statedb -run none -bench 'StandardWrites|Overwrites' -benchtime Nx` runs both. Documents have 3 KB and
are incompressible. Blob files may be rewritten at any age, since the benchmark is faster than real time. One run each, on the
shared machine; the disk size is that at the end of the run, with obsolete files that are not deleted yet.

| Workload | Documents | CPU per write | Bytes written per write | Disk |
|---|---|---|---|---|
| Standard mix, 600,000 writes | Separated | 49 µs | 3,561 | 1,559 MB |
| | Inline | 69 µs | 7,532 | 1,471 MB |
| 300 MB, overwritten at random 10 times | Separated | 39 µs | 3,877 | 817 MB |
| | Inline | 51 µs | 6,313 | 668 MB |
| 1.2 GB, overwritten at random 4 times | Separated | 53 µs | 5,824 | 2,742 MB |
| | Inline | 79 µs | 13,280 | 2,284 MB |

Both reclaim space: after 3.3 and 6 GB of documents, less than half remains. Separation keeps 20% more on disk under overwrites,
and writes 40 to 55% less, with a gap that grows with the data. It stays on, with no switch, since a store holds up to 100 GB.
Neither size was measured at that scale, where the levels above the last are a smaller share of the data.

## Damage in blob files

Pebble v2.1.7 reports a blob file that it cannot open, and any damaged block in a blob rewrite, with a nil description, on which its own reporter panics. Tests
reproduced that for a compaction and for a rewrite. No newer version exists, and the compaction's goroutine cannot be recovered from outside.

The file system that Pebble gets now finds the damage first and returns an ordinary error: it verifies a blob's footer on open, and the whole input when a
rewrite creates its output. A file that is missing at startup is never opened, so a read-only open checks the list of files first. This replaced the `recover` in reads.
Verifying each `ReadAt` was rejected, because it would depend on Pebble reading whole blocks, and a wrong guess would stop healthy stores.

Nothing read cold documents. The scrub reads whole files, a day's pass at a time, with a stored cursor. Scanning rows would have been less code, but goes through the
block cache: it evicts the leaders' blocks, and a database that fits the cache would never be read from the disk again.

## Freeing space on a full disk

A restore that removes documents writes tombstones, and Pebble compacts those only under further writes, which a full disk refuses. The store keeps a sample of
the changed document keys, and while it is low on space it compacts around each. One compaction of the whole range was rejected: an imported snapshot has its documents inline, so
the output could exceed the reserve. The sample is not stored, so what was deleted just before a restart waits for ordinary compactions.

The test first watched `tessaly_store_state_disk_bytes`, which stayed high in 2 of 6 runs although the files were gone after the shutdown. It now lists the directory, and passed 8 of 8. The cause in
Pebble's figure was not traced.

## A marker without its manifest

Simulation seed 206882 at commit 27c2d81 (vendored build) left a node unable to start after a power loss: `could not open manifest file "MANIFEST-000012"`.
The simulated disk is right. On every open and manifest rotation, Pebble v2.1.7 creates and syncs the manifest, creates a marker that names it, removes the old
marker, and only then syncs the directory. POSIX does not make a new directory entry durable with the file's sync, and does not order unsynced entries, so the marker
can survive without the manifest. The removal could also survive without the new marker, which the simulated disk does not model. Neither was reproduced on a real file system.

`internal/base/yieldfs`, which the store and the vault's index share, now syncs the directory before it creates or removes a marker. That is two more syncs per rotation.
One test clones the disk at each sync of a rotation, and failed with the same error before the change. A second checks that the new marker is durable before the removal, and also failed.

## A failed write of a blob file

If the last write, the sync or the close of a blob file fails, as on a full disk, Pebble v2.1.7 calls `Abort` on the writable that `Finish` has already cleared, and
panics. No newer v2 release exists. The store's file system now fails the database and reports success for the blob file. It returns the error from the sync of the
table, which Pebble finishes after the blob file and before it updates the manifest. The test injects `ENOSPC`, panicked with the same stack before the change, and checks that the
reopened database has the previous index. The vault's index has no blob files.

Two panics remain possible on a full disk, by reading Pebble's code. A failed manifest write is fatal by design. A blob rewrite has no table, so its errors still reach Pebble. Returning
them from the directory sync was rejected: Pebble skips that sync if a concurrent job has made one, and would then commit a truncated file.

`TestFullDiskAtAnyManifestOrRewriteOperationLosesNothingDurable` settles what those panics cost. A child process fills the disk at each of 38 operations on a manifest, its marker or a
rewritten file, with half of the failing write stored. Every time the database reopened with all durable rows, and no error called it corrupt, also on a disk that was still full.

It found a third case. If the output of a rewrite cannot be created, Pebble tells only the listener for rewrites, and tries again at once: the child started 1.7 million goroutines in two minutes and never
stopped. That listener now fails the database. A later failure of a rewrite still ends the process, but names the file and the cause instead of a nil pointer. Blocking the goroutine instead was
rejected, because the shutdown would wait 30 s for it. Preallocating the output would keep the space that the rewrite is to free.
