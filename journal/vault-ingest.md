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
