# Restore and catch-up throughput

Every figure here comes from a 32-core virtual machine whose load average was 50 to 145 from other processes. Wall times of
the same binary varied by a factor of two, and latencies were tens of milliseconds even without a restore. So changes were
judged by CPU time, and no latency is reported.

## What the benchmark measures

- **The restored range is beside the load's accounts.** Restoring the load's own accounts would need a model of how
  the fence merges concurrent writes, which the property test in `tests/` has. A separate range keeps the expectation
  independent and simple: a seed, and the acknowledgements of the benchmark's own writes.
- **The clock starts at the plan**, because an operator waits for that too. It was 2.0 s of 4.5 s for 300,000 deleted
  accounts, and 0.55 s of 4.7 s for 500 MB.
- **A byte counts nine times** against the disk limit: Raft log, state database and vault, in three zones. The limit
  measured 2.5 to 3.3 GB/s. It is taken before and after, and the higher value is kept, because a low one flatters the ratio.

First results, at 20,000 checks/s and 600 writes/s with all cores shared: 300,000 accounts deleted at 49,872/s and restored
in 4.5 s; 506 MB restored in 4.7 s, which is 0.39 of the disk limit. With each vault node confined to one core, as the
default core sets then did, the 506 MB took 11.0 s. A vault node archives every restored byte and sends a third of them.

## Profile

The guess was that encryption and the three SHA-256 passes (chain, document digest, segment) would dominate the vault.
They were about a fifth. `perf` over 4 s of a restore of documents gave:

| Share of CPU | Vault | Stores |
|---|---|---|
| Kernel: allocating page cache for buffered writes | 24% | 9% |
| Kernel: page faults on fresh heap | 19% | 17% |
| SHA-256 | 10% | 3% for the chain on followers |

Half of the vault's faults were in the segment writer. It pooled a buffer of twice the frame's size, but frames vary in
size and collections empty the pool, so frames kept allocating up to 10 MB. The stores' largest source was the Pebble
batch: Pebble reuses buffers of up to 1 MiB, and a restore's entry is slightly larger.

## Changes

Old and new ran alternately. The vault's figures are `BenchmarkAppend/frame_entries=1800`, the frames of a catch-up.

| Change | Before | After | Result |
|---|---|---|---|
| Encrypt a frame through one 256 KiB chunk | 29.2, 28.7, 31.9 µs per write | 24.3, 26.0, 30.3 | Kept. In one pair of 500 MB restores the vault's CPU fell from 21.4 s to 18.0 s. |
| Let the state database reuse batches of up to 4 MiB | 5.0, 6.2, 5.6 ms of CPU and 1.1 MB allocated per 1 MiB entry | 3.9, 3.7, 3.7 ms and 0.07 MB | Kept. |
| Size the index batch in advance, and reuse it | 28.4, 28.0 µs per write | 26.9, 28.4 | Kept for the 5.6% of faults that it had in a catch-up's profile; the benchmark does not resolve it. |
| Hash a segment while writing it, and `fadvise(DONTNEED)` after each fsync | 24.3, 26.0, 30.3 µs per write | 26.7, 23.5, 28.6 | Reverted. The vault's CPU in a restore was 18.0 s and 17.9 s. The attempt is commit 5aea3f0. |

## Catch-up

After 20 s cut off at 6,000 writes/s of 1 KB documents, the gap was reported after 10.0 to 10.1 s, and the vault caught
up in 2.1, 4.3 and 4.3 s. About a third of its CPU was the index records of frames, and an eighth was Pebble's tables.

Two of those runs failed thousands of requests towards their end, which looked like a cost that grows with the backlog.
A run with an outage of 28 s and a control without one, side by side at 3,000 writes/s, failed none and had the same
write p99 throughout the outage, so the cause was probably the machine's other load. In the first two seconds of the
catch-up the write p99 was twice the control's.

## Later work

The 43 MB/s of a 2 GB restore was a limit of the test network; see [the cost of ingest](vault-ingest.md). Without it, on an
idle machine, 1 GB is restored at 94 to 127 MB/s unpaced and 80 to 88 MB/s [paced](background-pacing.md). That is 0.26 to 0.36
and 0.21 to 0.27 of the disk limit, which measured 2.8 to 4.4 GB/s.

In the unpaced restore the servers used 12 to 16 cores of 32, and writes queued for tens of
milliseconds. The disk is the likely cause: the nine copies leave out the live load and compactions, and in one run the device
took 1.2 GB/s while 74 MB/s was restored. The limit is also measured with only 1 GiB. On the busy machine that trial gave
2.4 GB/s twice, the same with 8 GiB gave 1.5 and 2.2 GB/s, and 10 GiB of direct writes from four writers 0.8 to 0.95 GB/s.

## What limits a restore on one machine

Single runs of `bench restore --tokens 100000 --accounts 10000 --warm-up 3s --overwrite-document-bytes 100`, with counters from
`/proc/PID/io`, `/proc/diskstats` and the Raft log's metrics. The load average was 130 to 175 from other processes, so the byte
counts are reliable, and the rates and latencies only compare roughly. The disk limit measured 1.4 to 1.6 GB/s. Unpaced means a
minimum rate of 16 GiB/s. The run without load had 1,000 checks/s and 100 writes/s on 20,000 tokens.

| Run | Restored | MB/s | Ratio | Device MB/s, busy share | Mean log fsync | Revocation p50 / p99 |
|---|---|---|---|---|---|---|
| Paced, disk, `2441cb9` | 0.7 GB | 72 | 0.47 | | | 32 / 83 ms |
| Paced, tmpfs, `2441cb9` | 0.7 GB | 75 | | | | 19 / 60 ms |
| Paced, disk, `eafb7b1` | 0.5 GB | 70 | 0.40 | 857, 96% | 7.3 ms | 38 / 114 ms |
| Unpaced, disk, `eafb7b1` | 1 GB | 70 | 0.40 | 990, 99% | 15.9 ms | 51 / 240 ms |
| The same without load | 1 GB | 89 | 0.49 | 877, 100% | 20.7 ms | 37 / 129 ms |
| Unpaced, tmpfs, `eafb7b1` | 1 GB | 106 | | | 1.2 ms | 52 / 155 ms |

The device and fsync columns cover 3 to 4 s early in the restore, and the device's counters include other processes.

**Nothing is written twice.** For 709 MB restored, each store wrote 1,814 MB, and its files grew by 909 MB of log, 863 MB of
blobs and 56 MB of tables. That leaves no room for zero-filled segments or rewritten blobs. Each vault node wrote about 946 MB. The
total is 9.1 bytes per logged byte, and 11.7 per restored byte, because the log also holds the live writes. The ratio counts 9.
Blob rewrites start after five minutes, so a longer restore may differ.

**A paced restore is limited by its minimum rate.** It is no faster on tmpfs, and the sampled rate was exactly 32 MiB/s. Three
stores at that rate restore 86 MB/s of 12 KiB documents, which matches the idle machine's 80 to 88. The pacer stays there because
writes are more than 1.5 times slower than before. A ratio of 0.5 on that machine needs 155 to 245 MB/s.

**An unpaced restore is limited by the disk first.** The device is always busy at 0.54 to 0.62 of the measured limit. That limit
is a burst with an fsync per 32 MiB, whereas the restore causes 340 to 480 flushes per second. On tmpfs the rate is half as high
again, and threads then wait for cores longer than they run. The profile has no single cost to remove: SHA-256 13%, AES-GCM 9%,
context switches 9%, copying 8%.

**Revocations wait for the shared disk and for cores.** With nine writers on one device, a log fsync takes 7 ms on average during
a paced restore, and up to 32 ms at p99. Moving to tmpfs took 13 ms off the median and 23 ms off the p99. The rest was not separated
into CPU queues and waiting behind a restore's entry. Neither has a small fix: all groups share one fsync by design, and an entry
is already only as large as the rate requires. No change was made.

## Not tried

- Reusing the plan's scan for the transfer.
- Archiving a restored document as a reference to its earlier version, which would save a third of the writes. The entry's
  hash covers the bytes, and the earlier version expires first.
