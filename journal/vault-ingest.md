# The cost of the vault's ingest

## Problem

At the standard load the vault's processes worked in bursts, and during a restore they fell up to 18 s behind, which made the
restore wait. Unless stated, figures are from a 32-core virtual machine with a load average of 25 to 150, so they are CPU
times or shares, not latencies.

## The limit

A document is hashed three times (chain, digest, segment) at about 1 ns per byte, decrypted by TLS (0.4), encrypted (0.6) and
copied three times (0.3): about 4.3 ns per byte, or 10 µs for the standard write of 2,319 bytes. `BenchmarkAppend`, which has
no TLS, measures 25 to 35 µs. The rest is the index and system calls. During a restore a copy used about 14 ns per archived
byte, its own sending included.

## The feed was limited by the test network

The guess was that fsyncs or sealing held ingest back. A log of every append showed 10 to 40 ms per frame, and frames that
arrived at a flat 60 MB/s per copy even when the stores were idle. The [link proxy](link-proxy.md) grew a ring only when it
was full before a read. A link without delay empties its ring after each read, so it forwarded 1 KiB per loop iteration.
With that fixed, lag p99 during a restore fell from between 4.4 and 6.8 s to 0.9 s. This is a gain of the harness: the earlier
43 MB/s was the restore waiting for that link.

## Changes

| Change | Effect |
|---|---|
| Random phases for polls, flushes and seals | All shards of all copies started together, and so flushed together. Not measured alone. |
| Stores poll four times per flush interval, not every 20 ms | A fifth of the messages. Up to 125 ms more lag. |
| Hash a segment while writing it | A seal no longer reads and hashes up to 32 MiB at once. The total CPU is the same. |
| `O_DIRECT` for segments, and for reads from 64 KiB | In one restore, writing took 1.48 of the vault's 5.5 cores, nearly all to clear new pages; with it, 0.47 of 3.6, hashing included in both. Another buffered run had only 0.4, because the cost depends on whether the host has backed those pages. `BenchmarkAppend` shows no difference: 41.7, 31.9, 26.3 µs against 34.9, 31.2, 26.5. Kept, since it also leaves the page cache to others. A restore of recent data now reads the disk: `ReadAllRows` of scattered documents fell from 184 MB/s, cached, to 45. |
| 128 MiB between garbage collections | Page faults fell from 0.70 to 0.22 cores in the same pair of runs. |
| Compact level 0 of the index after eight flushes, not two | `BenchmarkAppendTokens`: 22.4, 21.4, 23.1 µs per token before; 18.2, 17.8, 18.5 after. |
| No time, principal or operation in the records of documents and markers | The same benchmark: 255 to 228 bytes of index, and 20.3, 20.5, 20.9 µs to 18.2, 17.8, 18.5. |

The index of tokens without documents is still larger than their objects. Each record has 36 bytes of sequence, location and
authentication tag, and an issuance has two. Authenticating blocks instead of records would remove most of that, but Pebble
has no hook for it.

## Result

The vault's CPU per write over all three copies, in alternating runs of `tessaly bench write --tokens 50000 --accounts 10000
--warm-up 1s --duration 6s`: 207, 206, 206 µs at `b0b76ff`, and 123, 120 µs at `aebb872`. The limit above is 30 µs. The
runs are too short to include a compaction of the index, and the gain includes that of the link proxy. Lag p99 rose from 0.58
to 0.64 s. The third run of `aebb872` gave no result within the time limit of the series.

## Pacing the index's compactions

With 30 million tokens on one machine, revocation p99 was 18 to 185 ms, against 12 ms in small runs. The guess was the stores' compactions. Sampling each process's writes every second, for 144 s
from the end of a preload, showed otherwise: the three stores wrote 50 to 360 MB/s together, and the three vault nodes 170 to 750 MB/s for the first 95 s, and up to 550 MB/s in bursts afterwards. Their segments account for 47 MB/s.
The rest was the index's compactions, three at a time per node at full speed. Revocation p99 was 20 to 50 ms while the disk kept up, and 80 to 340 ms in the periods when its throughput fell to about 400 MB/s.

A program timed 16 KiB synchronous writes, like the Raft log's, beside bulk writers. Two runs of 2 s each:

| Beside the log | Bulk MB/s | Log write p99, ms |
|---|---|---|
| Nothing | | 0.6; 0.5 |
| One writer that starts writeback every 512 KiB, as Pebble does | 1,383; 1,671 | 1.2; 1.0 |
| Six such writers | 1,593; 2,479 | 6.9; 5.2 |
| Six that wait for each 128 KiB | 902; 1,005 | 1.7; 1.6 |
| Six with direct writes of 128 KiB | 1,919; 956 | 1.8; 8.9 |
| Six like Pebble's, at 40 MB/s each | 231; 231 | 9.7; 6.9 |
| Deleting files, on a file system that discards | | 5.8; 4.7 |

| Option | Outcome |
|---|---|
| Wait for each 128 KiB of every flush and compaction | Switched on and off every 6 s in that run. The median of the seconds' revocation p99 was 43 against 48 ms, 32 against 62, and 21 against 18 in the run's thirds. Not kept: it bounds the queue, but not the sustained rate, which was the larger problem. |
| One compaction at a time | Not built. One can still write several hundred MB/s, and a bulk import needs three. |
| A fixed rate | Not built. Too low a rate stops ingest. |
| 16 MiB/s, doubled for every two sublevels of level 0 beyond ten | Chosen. The backlog settles at the depth whose rate suffices, far below the 48 sublevels that stop writes. |

With the pacer, the three nodes wrote 80 to 90 MB/s for the first 45 s of a run of 150 s, and 230 MB/s by its end as level 0 deepened. Revocation p99 was 14.0 ms over the run, and 20 ms in the worst of the 96 seconds that were listed. Three runs
of 60 s on a noisier host gave 26, 14.5 and 16 ms, where the two runs before the change had 68 and 18 ms. Old and new did not alternate, since each needs a preload of five minutes.

The price is a deeper level 0, which an index look-up reads; its effect on a restore was not measured by itself. The pacer only spreads the work. At this size each compaction of level 0 still rewrites a
large part of the level below, because names are written in random order, and the rate at which a long run settles was not measured.
