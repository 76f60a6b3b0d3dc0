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
- **No zero-filling** of new segments: it would double the writes exactly when the log grows. Not measured.

## Open

Recovery reads the whole log. An index at the end of each full segment would avoid that; it has not been needed or
measured yet.
