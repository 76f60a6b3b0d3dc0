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

## Second round: the disk's real costs

The conclusion above, that nothing has a small fix, was wrong: it counted the bytes written, but neither the reads nor the cost of a
request. These runs restored 1 GB beside 300,000 tokens at the standard load, with counters sampled every second. Other programs
used most of the remaining cores at idle priority, and the host took up to 4 cores. Rows are single runs unless a count is given.

| Finding | Evidence | Change | Effect by itself |
|---|---|---|---|
| The plan and the fence each waited for the vault's next flush | Little was written in the first second | A waiting restore requests an append | Plan 0.54 to 0.67 s before, 0.27 to 0.39 s after (4 and 10 runs). The fence was not timed. |
| Stores read their own log | 30 to 50 MB/s each. The binary search for the archived index read a whole proposal per probe, and the kernel read ahead up to 8 MiB. | An index in memory, 24 bytes per retained proposal | Stores read nothing, and the device's reads fell from 250–310 to 150 MB/s |
| Comparing heads read whole frames | A burst of about 400 MB every 10 s, and 5% of the vault's CPU in those 2 s | The last 3 s of positions are cached | The burst is gone |
| Direct writes came from 4 KiB pages | The next table | Frames of the log and the vault's chunks are in huge pages | At 1.55 to 1.6 GB/s a write took 5 to 7 ms before and 2.1 to 2.4 ms after. The later run also had the next row and the new pacing. |
| Large entries left the decoded cache before they were applied | Five collections in 2 s, each marking for 12 to 19 ms: about 4 bytes allocated per restored byte | They count for a sixteenth of their size | Not isolated |
| The vault copied each batch twice and cleared a buffer for it | Decoding was 8.7% of its CPU | One copy, which the entries alias | Not isolated |

A program wrote 1 GiB to new files from 8 threads, twice per variant:

| Writes | fsync every | MB/s |
|---|---|---|
| Buffered, 1 MiB | 32 MiB | 1,685; 1,755 |
| Direct, 256 KiB, from 4 KiB pages | 4 MiB | 1,073; 1,114 |
| Direct, 1 MiB, from 4 KiB pages | 4 MiB | 1,015; 1,031 |
| Direct, 256 KiB, from huge pages | 4 MiB | 1,646; 1,566 |
| The same, preallocated | 4 MiB | 1,460; 1,618 |
| Direct, 1 MiB, from huge pages | 4 MiB | 1,780; 1,753 |
| The same | 1 MiB | 1,630; 1,575 |
| The same, overwriting | 1 MiB | 2,660; 2,534 |

The size of a write and the number of fsyncs hardly matter; the physical contiguity of its buffer does. The first row resembles the
benchmark's own trial, which measured 2.5 to 3.3 GB/s in the minutes around it. That difference was not explained.

### Result

`tessaly bench restore --tokens 300000 --warm-up 2s --bytes 500000000 --overwrite-document-bytes 100`, three alternating pairs on the
busy machine. The newer build also has [separate tolerances](background-pacing.md#separate-tolerances), and unrelated changes to the
gateway and the write path. No run had a mismatch or a failed request.

| | `a057b1b` | `b0751b5` |
|---|---|---|
| MB/s | 84, 79, 81 | 136, 115, 115 |
| Ratio to the disk limit | 0.37, 0.31, 0.28 | 0.50, 0.44, 0.46 |
| That limit, GB/s | 2.0, 2.3, 2.6 | 2.4, 2.4, 2.2 |
| Check p99, ms | 5.0, 7.7, 3.7 | 9.2, 7.7, 6.4 |
| The generator's own lag at p99, ms | 0.7, 2.7, 1.1 | 2.7, 1.7, 2.1 |
| Revocation p99, ms | 33, 44, 33 | 58, 59, 57 |

One run with `--tokens 3000000 --bytes 2000000000` restored 118 MB/s, 0.33 of a limit of 3.2 GB/s, with a check p99 of 8.5 ms and a
revocation p99 of 111 ms. Both targets are still missed, and the gain in rate costs latency.

- **The rate** is limited by the cores of the vault. At 170 to 190 MB/s, three vault nodes and the link proxy used 5.8 of the 6 cores that
  they share, while a disk write took under 2 ms. A copy needs about 8 ns per byte, a quarter of it for SHA-256. The device then
  wrote 1.7 to 1.8 GB/s, which is also all that the program above wrote to new files. In the full-size run the rate fell further
  for seconds at a time, probably from the slow flushes described below.
- **Check latency** was not isolated. The generator's lag alone was often above the 2 ms of the target. In a trace of one store before the
  cache change, all 6 processors were busy for 4.4% of the time and the collector marked for 3.9%; either share exceeds the 1% that a p99
  allows. A proxy that waits for the vault's cores also delays the checks that meet a pending change.

### Tried and not kept

| Attempt | Result |
|---|---|
| Level-0 files of 32 MiB instead of 4, and writeback every 2 MiB instead of 512 KiB | Pebble counts a file's blob references in its size, so a flush of documents writes at least 16 tables and 16 blob files, each with its own fsync. In a trace the flush spent 40% of the time in them, and the apply queue overflowed. At a minimum rate of 96 MiB/s: 98 MB/s, 120 with the larger files, 138 with both. With huge pages and the new pacing: 132 MB/s without them and 127 with them. They also change compactions at the standard load, which was not measured. |
| Direct writes of blob files, 1 MiB at a time | 111 against 127 MB/s, in a noisier minute. Recent documents would be read from the disk. |
| Harness: 2 cores for the proxy alone, 6 for the vault, 6 for the generator | 111 against 131 MB/s, and a check p99 of 14 against 10 ms. |
| Direct streams for the feed | Not built. Both ends must keep reading, whereas the vault stops to apply back pressure. |

## Varied documents

In one run at 95 MB/s as stored, with little other load, a store used 2.4 cores and a vault node about 1.6. The vault's largest parts were SHA-256 (16%), reading documents (14%, of which
opening the segment for each read is 5%), AES-GCM (11%) and indexing (10%). Varied documents shrink to about 40%, so 40 GB in 120 s is 135 MB/s as stored. By these figures that is about 2.3 cores per vault copy and at most 3.4 per
zone of stores. With three stores, each would also send 225 MB/s: 90 to its followers and 135 to the vault. Those are calculations, and no code was changed for them. [Pacing](background-pacing.md#what-delays-a-check-during-bulk-work) has the
latencies, and the parts that no longer wait for each other.

## Not tried

- Reusing the plan's scan for the transfer.
- Archiving a restored document as a reference to its earlier version, which would save a third of the writes. The entry's
  hash covers the bytes, and the earlier version expires first.
