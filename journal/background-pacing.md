# Pacing restores and the vault's catch-up

## Problem

A restore sent 1 MiB entries on every shard as fast as they committed, and a feed sent its backlog as fast as the vault
read. Check p99 was 29 to 76 ms during a restore and 33 ms during a catch-up. Both must finish whatever the traffic does.

## Options

| Option | Outcome |
|---|---|
| A fixed rate | Not built. The right value depends on the disks, the links and the load. It remains as the minimum. |
| Pacing in the vault | Not built. The vault sees neither the latency of live requests nor what other copies send to the same store. |
| A rate per store, with feedback from two latencies | Chosen: `internal/admission/pacing`. |

Every 100 ms a store takes the mean latency of its small writes, and that of the Go scheduler. Each is divided by the lower
quartile of its samples from before the work. The rate falls by 30% if either ratio is above the tolerance, and rises by 10%
if it was the limit. A restore tolerated 1.5 at first, and latency never takes it below `vault.minimum_restore_rate`. A catch-up tolerates 1.1,
and its minimum is relative: seven seconds of history per second, so ten minutes of backlog take at most 100 s at any write
rate that the machines can archive that fast.

At first the leader split a batch into entries, one in flight per shard. Several batches in flight were not needed: the unpaced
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

## What delays a check during bulk work

An unpaced import under the standard load had a check p99 of 309 ms. Histograms in the servers split each check into the time until its goroutine reads it
(*arrival*), its service, and a wait for a grant or release. All runs: 32 vCPUs, 6 per node, varied data, 200,000 to 300,000 tokens, standard rates, `bench check --import-tokens` or
`bench restore`. The tables of this section are single runs of 3 to 8 s, in which the vCPUs waited up to 20 s for their host. Only the first table is of a build with cgo. Latencies are p99 in milliseconds.

| At `2f7d8ba` | Cores per node | Check | Arrival | Checks that wait | Without a lease |
|---|---|---|---|---|---|
| No bulk work | 2.4 | 1.7 to 3.1 in a restore's last second | 0.7 | 0.9% | 0 |
| Import, 53,000/s | 5.0 | 309 | 290 | 30% | 28% |
| Restore of documents, 72 MB/s | 3.8 | 11.9 | 6.3 | 3.1% | 0 |
| The same on tmpfs | 4.0 | 14.2 | 8.9 | 2.1% | 0 |
| Restore of 300,000 deleted accounts in 5.4 s | 4.3 | 25.7 | 25 | 1.7% | 0 |

- **The wait for a processor is the cause.** The Go scheduler polls the network only on a processor without work, or every 10 ms, and takes from its global queue once per 61 time slices.
  In a trace of an import, all six processors were taken for a third of the time, in spans of over 1 ms. Lease renewals waited too, and the barrier path then cost more CPU.
- **The pacer could not see it.** A goroutine whose socket nobody has polled is not runnable. The runtime reported a p99 of 1.3 ms while arrivals took 25.
- **Not the disk**, contrary to the earlier guess: tmpfs changed nothing. Not the index's lock, held for under 1 ms at p99, nor the collector, which marked for 2 to 3% of the time.
- **Pending changes come second.** Writes take twice as long, so 2 to 3% of the checks wait for one, 4 to 5 ms in the median.

| Change | Reason |
|---|---|
| Imports are background work with their own pacer | They had none. |
| A restore's parts follow each other in the log without waiting for a release, and hold 2 ms of the rate | A part's size was rate times latency, so a slow commit made larger entries and slower commits. |
| A third of the processors at most write large batches to Pebble, and as many compress large requests | All shards' batches are due together. The p99 of one write fell from 15 to 1.6–2.7 ms, with the smaller parts. |
| While the process answers checks, a timer expires through the network poller every millisecond. One wake-up that is 2 ms late lowers the rate. | It measures the arrival delay. |

With the first three and fixed rates, the tail follows the cores in use:

| Work, and rate per store | Result | Cores per node | Check p99 | With `GOMAXPROCS` 9 | With 12, and time slices of 20 ms for bulk threads |
|---|---|---|---|---|---|
| Import, 48 MiB/s | 21,000/s | 3.5 | 5.6; 360 with a host wait of 60 s | 7.3 | |
| Import, 110 MiB/s | 45,000/s | 4.4 | 47, traced | 109 | 20 |
| The same in parts of 0.6 ms, one batch at a time | 44,000/s | 4.6 | 134 | | |
| Documents, 32 MiB/s | 60 MB/s | 3.7 | 7.8, traced | 17, with a host wait of 39 s | |
| Documents, 64 MiB/s | 94 MB/s | 3.7 | 11.3 | | 10.9 |
| Deleted accounts, 32 MiB/s | 31,000/s | 4.3 | | 10.4 | |
| Deleted accounts, 80 MiB/s | 60,000/s | 4.4 | 97, traced | 34 | |

**The second design** leaves priorities to the kernel: more processors than cores, and bulk threads that any other preempts. It is the commit "Try more processors and long time slices
for bulk work", with the histograms. It keeps the leases at high rates, but reached the target nowhere, and more processors than a cgroup's quota invite throttling. Smaller parts were worse,
because each proposal has a fixed cost.

### Result

`e717d11` against the commit "Slow background work when a wake-up is late while checks are served", alternating. The latter has other changes too, and a generator that builds documents on
fewer cores. Without bulk work it had a check p99 of 3.8 ms and a revocation p99 of 20 ms in one run. The host was busy: the vCPUs waited 559, 3 and 76 s in the older runs, and 241, 22 and 71 s in the newer. No request failed.

```sh
tessaly bench check --dataset varied --tokens 200000 --warm-up 4s --duration 1s --import-tokens 160000   # or --restore-bytes 1GiB
```

| | Before | After |
|---|---|---|
| Import: tokens/s | 19,000; 79,000; 68,000 | 24,000; 27,000; 29,000 |
| Import: check p99 | 352; 64; 97 | 7.0; 6.4; 5.8 |
| Import: revocation p99 | 393; 82; 125 | 25; 28; 18 |
| Restore of 1 GiB: seconds | 10.1; 5.2; 5.6 | 6.2; 6.1; 6.8 |
| Restore: check p99 | 338; 17.9; 28.3 | 21.6; 14.4; 22.9 |
| Restore: revocation p99 | 258; 70; 87 | 63; 62; 67 |
| Overwrite: check p99 | 815; 60; 106 | 63; 37; 39 |

The import is within twice that normal run, but not within twice the 2.9 ms of the [baseline](baseline.md#varied-data). The restore misses the target. Its seconds here include the end of the
overwrite and the flushes after it. At its minimum rate it adds 1.2 cores to a node's 2.5, and a profile has no large part: TLS with its sockets 17%, scheduling 12%, copying 8%, SHA-256 6%, flushes 6%.
On six cores, either the rate or the tail can be had. `vault.minimum_restore_rate` chooses.

The deletion of 300,000 varied accounts without documents was restored in 9.2 s at `59fc9a8`, the plan's 1.3 s included, against 5.4 s at `2f7d8ba`: the rate no longer rises above its minimum under this load. That one run's
check p99 of 43 ms shows little, because the vCPUs waited 265 s, and it ended before its comparison of the records. So both of that restore's targets are missed.

The overwrite is ordinary batches, which nothing paces. `Task.Pacer` could do that, but a batch that is delayed beyond the client's 2 s is sent again. That was not built.

### An import on an idle cluster

With the scheduler's mean latency as a signal, an import without any traffic stayed at 28,000 tokens/s on a busy machine: its own work raised that latency. Without the signal it reached 125,000/s (1.2 million
tokens, one run each). So an import yields only to late wake-ups, to slow writes, and to a vault that is 5 s behind. A gateway in a process of its own sends no signal.
