# Pacing restores and the vault's catch-up

## Problem

A restore sent 1 MiB entries on every shard as fast as they committed, and a feed sent its backlog as fast as the vault
read. Check p99 was 29 to 76 ms during a restore and 33 ms during a catch-up. Both must finish whatever the traffic does.

## Options

| Option | Outcome |
|---|---|
| A fixed rate | Not built. The right value depends on the disks, the links and the load. It remains as the minimum. |
| Pacing in the vault | Not built. The vault sees neither the latency of live requests nor what other copies send to the same store. |
| A rate per store, with feedback from two latencies | Chosen: `internal/store/pacing`. |

Every 100 ms a store takes the mean latency of its small writes, and that of the Go scheduler. Each is divided by the lower
quartile of its samples from before the work. The rate falls by 30% if either ratio is above the tolerance, and rises by 10%
if it was the limit. A restore tolerated 1.5 at first, and latency never takes it below `vault.minimum_restore_rate`. A catch-up tolerates 1.1,
and its minimum is relative: seven seconds of history per second, so ten minutes of backlog take at most 100 s at any write
rate that the machines can archive that fast.

The leader splits a batch into entries, one in flight per shard. Several batches in flight were not needed: the unpaced
runs below already queue for something that all shards share.

## Measurements

An otherwise idle 32-core virtual machine, standard traffic on 200,000 tokens, three alternating runs of `0df866c`, and of
its parent with both minimum rates raised to 16 GiB/s. Latencies are in milliseconds.

| Restore of 1 GB | Unpaced | Paced |
|---|---|---|
| MB/s | 127, 94, 110 | 88, 80, 87 |
| Check p99 | 15.2, 11.3, 14.6 | 5.8, 6.8, 6.1 |
| Revocation p50 | 28, 40, 32 | 14, 16, 14 |
| Revocation p99 | 118, 122, 153 | 88, 81, 50 |

| Catch-up after 12 s, 1 KB documents | Unpaced | Paced |
|---|---|---|
| Check p99 of the worst second | 8.6, 7.0, 9.5 | 4.6, 4.7, 4.7 |
| Revocation p99 of the worst second | 28, 28, 29 | 16, 17, 15 |

Before the catch-up, the p99 of a second was 1.0 to 3.2 ms for checks and 10 to 18 ms for revocations.

The restore stayed at or just above its minimum rate, 34 to 65 MB/s per store, so on that machine the minimum decides the
latency. Mean write latency was 6.5 ms before it, 7 to 16 ms in its first seconds, and up to 65 ms later, while scheduler
latency stayed near 30 µs. That is not a lack of CPU. See [restore throughput](restore-throughput.md) for the disk.

## Mistakes

- The first version sized a part as 4 ms of the rate. With commits of 35 ms on a busy machine it restored 41 MB/s, half of
  its own minimum. The size is now rate times commit latency, divided by the shards in flight.
- The scheduler's baseline includes idle periods, so it is too low for a minute after traffic starts. That errs towards
  the minimum rate, and was left.

## Larger runs

Single runs of `aebb872` on the busy machine, where check p99 was about 5 ms without any background work:

- 300,000 accounts beside 3 million tokens were restored in 4.6 s, the plan's 0.9 s included. Check p99 was 12.6 ms and
  revocation p99 44 ms.
- An outage of 40 s was caught up in 7.0 s, as the minimum speed predicts. Check p99 was 7.2 ms against 5.3 during the outage,
  and revocation p99 30 ms against 22. The second in which the network healed had 21 and 57 ms. Its cause was not found;
  the bytes that the cut link had withheld arrive then, unpaced.

## Separate tolerances

With one tolerance of 1.5, a restore never left its minimum, because its entries share every fsync and link with the writes. Samples
of one store, on a busy machine:

| Rate per store | Mean write latency | Mean scheduler latency |
|---|---|---|
| No restore | 8 to 10 ms | 20 to 50 µs |
| 64 MiB/s | 23 to 50 ms | 30 to 190 µs |
| Unpaced | 35 to 65 ms | 80 to 540 µs |

At 32 MiB/s the median write already took 13 ms. Checks wait for the scheduler and not for the disk, so a restore now tolerates 4 for
writes and still 1.5 for the scheduler. That is a trade: revocations are about twice as slow during a restore that ends sooner
([figures](restore-throughput.md#result)). The catch-up keeps 1.1 for both.

## Overload

At first the minimum rate was absolute. On stores of two cores, 32 MiB/s is about all that they can apply. In a restore of
40 GB their apply queues filled, they handed over leaders, and 201 writes took over 2 s
([separate machines](separate-machines.md)).

| Option | Outcome |
|---|---|
| A lower default | Not built. Some store is slower still, and fast ones would restore more slowly. |
| Refuse batches while the leader's own queue is long | Not built. Two thirds of what a store applies come from other leaders, and a lasting backlog would stop the restore. |
| Each store reports overload to its fellow voters, and their pacers go below the minimum | Chosen. |

A store is overloaded while its apply queue holds 64 of its 256 MiB, or its log's disk has stalled. It says so in the health
report that it already sends. The rate then falls by 30% per sample, to an eighth of the minimum, so a restore always ends.
Afterwards it rose by 10% per sample. A store that leads nothing does not report overload. A failed disk makes its store give
up its leaders, and so cannot slow a restore for long.

In a simulated store that applies half the minimum rate, the queue stays below twice the threshold, and the restore gets the
store's capacity within 15%. The run on two-core machines was not repeated with this change.

A log of the rate showed what that rule costs. The queue stays above the threshold until a flush of the state database ends, so an
overload often took the rate to its floor, and the climb back took over 2 s. Only the first decrease says
anything about the capacity, so the rate now resumes there: at 70% of its value when the overload began. This may be part of why
the 40 GB restore took 152 s, but that run was not repeated, and the gain was not measured by itself.

## The tolerance by itself

`c4d9cfb` with a write tolerance of 4 and of 1.5, alternating, 500 MB beside 300,000 tokens, on a noisy host (CPU wait 428, 265 and 85 s):

| Tolerance | MB/s | Check p99, ms | Revocation p99, ms |
|---|---|---|---|
| 4 (kept) | 87, 113, 117 | 10.6, 6.1, 5.7 | 59, 64, 58 |
| 1.5 | 80, 80, 88 | 16.1, 6.7, 4.0 | 71, 35, 32 |

In the two quieter pairs, a restore is a third faster, and revocations take 1.8 times as long meanwhile. Neither setting meets the check target.
