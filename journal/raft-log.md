# One segmented log for all Raft groups

## Problem

A store has dozens of groups, each write waits for an fsync, and the log must hold tens of gigabytes while the vault
is unreachable. The choices were a log inside Pebble, which the project already uses, and a purpose-built file set.
A file for each group was not built: it needs one fsync per group where the others need one in total.

## Measurement

`BenchmarkAppend`: 32 goroutines each append a 3 KiB incompressible entry with a hard state, wait for the fsync, and
truncate to the last 500 entries every 500. 128,000 appends per run, the two designs alternating. Pebble had a 64 MiB
memtable and otherwise its defaults; value separation was not tried. The 32-core machine had a load average of about 30 from
other processes.

| Run | Segments: appends/s | CPU per append | Pebble: appends/s | CPU per append | Pebble's bytes written per byte |
|---|---|---|---|---|---|
| 1 | 41,900 | 18.7 µs | 35,600 | 44.6 µs | 2.3 |
| 2 | 48,400 | 16.2 µs | 37,100 | 45.7 µs | 2.5 |
| 3 | 54,500 | 16.1 µs | 36,300 | 43.1 µs | 2.5 |

Three earlier runs of the segments gave 36,300 to 42,300 per second, so the throughput difference is within the noise:
both designs share fsyncs and wait for them. The CPU difference, 2.4 to 2.8 times, is not. The run favours Pebble,
because entries die young; a long vault backlog would also go through its lower levels. Segments were chosen.

## Decisions

- **One frame per fsync.** Only the last frame can then be torn, so any later frame header proves corruption. A format
  of independent records cannot tell the two apart, because unsynced blocks reach the disk in any order.
- **A random salt per segment** marks frame headers and seeds record checksums. Without it, a recycled file's old record
  at the same offset would pass as part of a torn frame, which equal entry sizes make likely.
- **A new segment after each restart**, so that nothing is written behind a torn frame.
- **Deletion strictly oldest first**, with live entries copied forward. Deleting any dead segment would need proof that
  it holds no record which supersedes an older one, and would hide a missing file from the sequence check.
- **24 bytes of index per entry**, the term included. Run-length terms would halve that, but copied entries arrive out
  of order during recovery, which would then need its own index. Now writes and recovery share one function.
- **No zero-filling** of new segments at first: it would double the writes exactly when the log grows. That was not measured, and was wrong for small frames.

## Direct writes

One thread wrote 7 to 8 KB and made it durable, 700 times per variant, twice, on ext4 and a virtio disk of a shared machine.

| Segment | Write | p50, µs | CPU of the process, µs |
|---|---|---|---|
| Preallocated (the first design) | Page cache, `fdatasync` | 506, 444 | 320, 349 |
| Preallocated | `O_DIRECT`, `fdatasync` | 325, 309 | 265, 224 |
| Filled with zeros, not cached | Page cache, `fdatasync` | 285, 288 | 253, 274 |
| Filled with zeros, cached | Page cache, `fdatasync` | 219, 211 | 190, 165 |
| Filled with zeros | `O_DIRECT`, `fdatasync` | 193, 189 | 165, 139 |
| Filled with zeros (chosen) | `O_DIRECT` and `O_DSYNC` | 194, 196 | 136, 131 |
| Filled with zeros | The same through Linux AIO and the Go poller | 207, 301 | 119, 154 |

- **Filling is conditional.** It starts when the active segment reaches 512 frames, and ends when the segment is needed. A restore
  writes few large frames, so it never pays for it.
- **An unfilled segment ends early,** as soon as the next one is filled. A process's first segment is never filled, and 64 MiB last a quiet store for days. At 300 writes/s
  the log's writes fell from 9.3% of three nodes' profile to 7.4% (one run, on four cores of a busy machine). The total CPU varied by more than that. The cost is one partly used segment per start.
- **The format did not change.** A frame's first block repeats the preceding bytes, as the page cache did. Padding frames to blocks would
  have wasted 2 KB each. The in-memory file system of the crash tests gets the same blocks.
- **The cache** held 64 MiB of decoded entries, each of several heap objects. Direct writes made a cache more important, so the newest 64 MiB of
  frames are now one array without pointers, and 4 MiB of entries stay decoded.
- **A regression, found by reasoning and then measured.** Readers that had fallen behind used to find the log in the page cache. From disk, one
  group's entries are too far apart for the kernel's read-ahead: `BenchmarkCatchUp` read 44 to 53 MB/s. Prefetching 512 KiB around the
  first entry read from a chunk gives 308 to 370 MB/s, at a third of the CPU (three alternating runs, shared machine).

## Pebble again

With direct writes, and with value separation as a third variant. Three alternating runs with `GOMAXPROCS=8` on a shared machine at a load average below 5;
12,000 appends for 2 groups, 96,000 for 32. Written bytes are all that the process passed to write calls, the zero filling included.

| Groups | Log | p50, µs | p99, µs | CPU per append, µs | Bytes written per byte |
|---|---|---|---|---|---|
| 2 | Segments | 434, 528, 581 | 1,073, 1,078, 1,196 | 183, 204, 228 | 4.2 |
| 2 | Pebble | 600, 671, 671 | 1,277, 1,460, 1,374 | 238, 252, 255 | 1.0 |
| 2 | Pebble, separated values | 649, 690, 687 | 1,178, 1,364, 1,798 | 252, 245, 257 | 1.0 |
| 32 | Segments | 563, 673, 725 | 1,321, 1,557, 2,177 | 20, 21, 22 | 1.3 to 1.4 |
| 32 | Pebble | 941, 1,008, 1,228 | 2,667, 3,032, 6,510 | 69, 68, 72 | 2.3 to 2.5 |
| 32 | Pebble, separated values | 885, 918, 1,060 | 2,624, 2,724, 6,490 | 69, 62, 61 | 1.9 |

With 2 groups the disk dominates. Those runs write 37 MB, so they end within the first segment, which is never filled, and before Pebble's first flush; the last column
counts whole blocks for the segments but not for Pebble. Under load the segments take a third of the CPU and half the p99, and they stay. The Pebble log exists
only in `BenchmarkAppend`: it was not run under a whole cluster.

## Open

Recovery reads the whole log. An index at the end of each full segment would avoid that; it has not been needed or
measured yet.

## Torn sectors

**Problem.** Not padding the frames was a wrong choice. It assumed that a power loss leaves each sector old or new, and the test of it
assumed the same. A disk without power-loss protection can leave the sector garbled. A frame rewrote the last block of its predecessor,
and a segment's first frame rewrote the segment header. With garbage in the sectors of the interrupted write,
`TestCrashKeepsAPrefixWithEveryAcknowledgedWrite` failed for 27 of its 30 seeds: some lost acknowledged writes without an error, and
others reported a damaged header. One power loss can do this on every machine of a cluster.

| Option | Verdict |
|---|---|
| Pad the header and each frame to 4 KiB | Chosen, as format version 2. Recovery never appends to an old segment, so version 1 needs only its reader, which differs in one function. |
| Write the partial block alternately to two spare blocks | It keeps the log dense, but recovery would have to choose between copies, and a frame would take two writes. Not built. |
| Pad to the device's sector size | Smaller on some disks, but a disk that reports 512 bytes may rewrite 4 KiB. Not built. |

`BenchmarkAppend` with 3 KiB entries, three alternating runs on a machine with a load average near 100, so the times show only that
there is no large change:

| Groups | Format | p50, µs | CPU per entry, µs | Write amplification |
|---|---|---|---|---|
| 2 | Version 1 | 646; 645; 532 | 182; 197; 173 | 3.72; 3.71; 3.72 |
| 2 | Version 2 | 636; 654; 742 | 186; 204; 203 | 2.70; 2.70; 2.70 |
| 32 | Version 1 | 1,045; 1,362; 805 | 23; 27; 20 | 1.59; 1.80; 1.57 |
| 32 | Version 2 | 1,101; 993; 1,065 | 26; 24; 23 | 1.81; 1.51; 1.57 |

Fewer blocks are written for small frames, because a frame no longer straddles a block boundary that it could avoid. The cost is space:
a lone small entry takes 4 KiB of a segment and of the frame cache. Compaction bounds that on disk, since it packs the oldest
segment's entries once the files take twice the live bytes.
