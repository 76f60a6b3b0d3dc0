# Bulk work and the disk's queue

## Problem

During `tessaly bench check --dataset varied --restore-bytes 1GiB`, revocation p99 was 58 to 115 ms at 61c3ceb4, and [126 to 198 ms](cost-of-format-level-6.md) afterwards. The target is 20 ms,
and 1.5 times the normal check p99, without a longer restore.

The report counts every whole second that overlaps the restore, from the request for the plan on. Up to a second of the overwrite is therefore included, and so are the flushes that the overwrite leaves behind.

## Where the time goes

Temporary code recorded each revocation's stages in its leader, a sample of the checks' stages in the gateway, every frame of the log, and Pebble's events. `perf` recorded every request of the disk.
All machines have 32 vCPUs and one virtual disk with ext4, which the three stores and three vault nodes share. The figures are milliseconds, from single runs before any change. The first and third columns are of the same run.

| | No bulk work | Restore, fast disk | Restore, slow disk | The same on a busy host |
|---|---|---|---|---|
| Revocation p99 at the caller | | 23 | 93 | 164 |
| Revocation in the leader, p50 / p99 | 4.6 / 8.1 | 5.7 / 21 | 17 / 89 | 62 / 153 |
| Slowest 1%: the leader's queue | 1.1 | 0.3 | 0.5 | 0.9 |
| Slowest 1%: evaluation | 0.8 | 0.3 | 0.4 | 0.8 |
| Slowest 1%: commit | 7.4 | 22.6 | 99 | 171 |
| A frame of the log, p99 | 2.1 | 5.3 | 38 | 79 |
| A write request of the disk, p99 | | 2.2 | 17 | 25 |
| Check in the gateway, p50 / p99 | 2.8 / 4.7 | 3.1 / 9.5 | 3.6 / 11.4 | 4.2 / 29 |
| Slowest 1%: before, in and after its round | 0.1; 3.5; 1.6 | 0.1; 9.5; 1.3 | 1.0; 8.6; 5.4 | 10.5; 12.2; 21.1 |
| Restore, s | | 3.7 (600 MiB) | 10.1 | 20.3 |

**Revocations wait for the disk's queue, and for little else.** Neither the leader's queue, nor a write stall, nor apply had a visible part.

- **The quiet machine's disk has two modes.** It takes over 1,000 MB/s with a p99 of 3 ms, and then, for seconds or a whole run, serves one queue in order at 450 to 550 MB/s. The cause is outside the guest.
  Within one run, revocation p99 per second went from 15, 21 and 27 ms to between 70 and 113 when the mode changed.
- **The regression is probably that mode.** The paced code and the log had not changed since 61c3ceb4, the disk reservation refuses but never delays, and the unchanged code gave 61 to 164 ms here. 61c3ceb4 itself was not traced.
- **The queue was our own.** Each vault node kept 1 MiB in progress, each flush 0.5 to 1.5 MiB, and the restore's window about 4 MiB of frames. Together that is 12 MB, or 25 ms.
- **A commit passes that queue four to six times.** A frame in a new segment is three requests in a row (data, inode, cache flush), and a write first waits for the frame in progress.
- **On the fast disk the tail came from bursts.** All three stores flush at the same moment, which took the disk from 650 to 1,400 MB/s. The vault's first reads fetched 300 MB in 0.4 s through read-ahead, when they needed about 70.

**The limit.** A restored byte is written nine times, and the standard load writes about 200 MB/s. At 500 MB/s, the 420 MB of this restore therefore need 12.6 s with a disk that is never idle. A revocation then needs
2 ms for the round trip and about five passes of the queue, so 20 ms allow a queue of 1.5 MB.

## Changes

| Change | Before | After |
|---|---|---|
| A. Writeback of table and blob files, snapshots included | 512 KiB at a time, and 1.5 MiB at the end | 128 KiB, each part after the previous one. Pebble's own rule applies while flushes are behind. |
| B. The vault's writes in progress | 1 MiB | 128 KiB, or a third of the waiting bytes up to 1 MiB |
| C. A flush's rate | Unlimited | 16 MiB/s plus 1.125 times the rate of commits, so it ends before the next memtable is full. Unlimited for a backlog or a waiting caller. |
| D. The vault's reads of documents | Read-ahead, 16 per shard in parallel, a file opened for each | No read-ahead, the bound of B, and each worker keeps its last file |
| E. The [window](bulk-work.md#a-disk-that-is-slower-than-the-minimum-rate) of paced work | Three baselines of the writes | Times the square of the tolerated over the recent latency of the log's frames, updated with every frame |
| F. A large batch's wait for the window | 100 ms | What the rate has left of 500 ms |
| G. The forced flush | Every 30 s | Only after 30 s without a flush |

A and B grow with a backlog, because one request of 128 KiB at a time is only 85 MB/s on a disk with a latency of 1.5 ms. Such a disk was not available for a test.

## Each change by itself

The slow mode cannot be chosen, so temporary code emulated it: one queue in shared memory, which every write, sync and read of the six processes reserves and then waits for. A first attempt at real speed measured only
the busy machine. So time ran six times slower: a disk of 80 MB/s, zones 12 ms apart, 1,000 writes/s, a sixth of the minimum rates, and memtables of 24 MiB. The disk became slow when a restore of 73 MB began.
**Latencies are the leader's, divided by six.** Semicolons separate runs.

| Variant | Revocation p50, ms | p99, ms | Restore, s |
|---|---|---|---|
| None | 20; 21; 20 | 54; 53; 68 | 19.9; 20.1; 19.3 |
| C, D | 19 | 49 | 18.6 |
| B, C, D | 17 | 46 | 20.6 |
| E | 8.9; 10.0 | 43; 37 | 21.1; 22.2 |
| B, C, D, E | 9.2 | 47 | 21.7 |
| A, C, D, E | 9.2 | 35 | 21.6 |
| A, B, C, D | 15.5 | 26 | 17.3 |
| A, B, D, E | 9.5 | 21 | 20.8 |
| A to E | 10.1; 9.8 | 24; 24 | 21.8; 21.0 |
| Also no zero filling of the log | 8.4 | 23 | 19.5 |
| A to E, and E tolerates a fifth of the writes' baseline instead of half | 9.0 | 26 | 20.2 |

- **A and B work only together**, since either writer alone fills the queue. They halve the p99, and cost no time.
- **E halves the median.** Against A to D alone it lengthens the restore by a fifth, which is about 8% over the old code.
- **C gains nothing on a slow disk.** On the real, fast disk one noisy pair gave a revocation p99 of 45 ms without it and 30 with it, and a check p99 of 27 and 17.
- **F**, with the disk slow from the overwrite on: the overwrite's median fell from 17 to 13 ms, and the p99 of the restore after it from 32 to 24 (one pair).
- Opening the file was 6% of the vault's CPU time before D. G was not measured.

## Result

One traced binary of acdacc1b had a switch for A to G, and ran alternately without and with them on a 32-core AMD EPYC virtual machine that ran nothing else. It skipped the final comparison of the records.
No answer was wrong, and no request failed. The vCPUs waited 7 to 22 s per run for their host.

```sh
tessaly bench check --dataset varied --tokens 300000 --warm-up 3s --duration 1s --restore-bytes 1GiB
```

| During the restore | Before | After |
|---|---|---|
| Revocation p99, ms | 61; 83; 125 | 31; 57; 24 |
| Revocation p50, ms | 13; 31; 14 | 14; 17; 10 |
| Check p99, ms | 16.1; 10.8; 13.6 | 10.9; 10.1; 13.1 |
| Restore, s | 7.8; 11.4; 7.3 | 12.1; 12.9; 6.9 |
| Seconds of it in the disk's slow mode, about | 3; 11; 2 | 10; 11; 0 |
| Revocation p99 of the overwrite, ms | 32; 75; 119 | 15; 64; 21 |
| The vault's lag p99 over the run, s | 0.87; 0.84; 0.99 | 0.93; 1.40; 0.95 |
| The proxy's one-way lag p99 over the run, ms | 4.9; 2.8; 4.0 | 3.1; 2.8; 4.4 |

**Revocation p99 is about half, and both targets are still missed.** The mode differed between the runs, so single seconds compare better. In the slow mode, the leader's p99 per second was 49 to 144 ms
before and 23 to 65 after. The check p99 did not change beyond the noise: in the gateway it is 8 to 11 ms, against 4.3 before the bulk work.

**On the slow disk the restore takes longer**, by 13% in the one pair that was slow nearly throughout. The disk then took about 440 MB/s instead of 560, so it may need a long queue for its full rate. The vault
also gets a smaller share of a saturated disk, and in the run whose overwrite met the slow mode its lag exceeded 1 s.

## Costs, and what breaks

- **E first mistook a lack of CPU time for a slow disk**, because a frame's duration includes the wait for a processor. With a whole cluster on three cores, a restore took 8.1 and 10.4 s instead of 7.1 and 7.0.
  E now also tolerates eight times the recent peak of the scheduler's mean latency. Seven further runs of 250 MiB each then took 5.9 to 10.2 s without the changes and 6.5 to 11.9 s with them, 7.0 and 6.9 in the median.
  Such a cluster is overloaded either way, with a revocation p99 of 0.2 to 0.7 s. In its longest run with the changes that was 2.8 s, and 50 requests failed; other load on those cores was suspected, but not shown.
- **The peak rate of writes** with documents was 29,400 and 40,700 per second before, and 35,400 and 34,500 after, on a busy machine. That resolves no difference.
- **A restore of 1 GiB without writes** took 6.8 and 7.0 s before, and 7.2 s after (one run).
- A full memtable stays in memory for up to 4 s, and the log is truncated that much later.
- A applies only where Pebble uses `sync_file_range`, which is ext2 to ext4. Elsewhere it still syncs each 512 KiB.
- A caller whose batches in flight exceed what the disk takes in 0.5 s still fills the queue. The benchmark's overwrite, with 20 MB, does that in the slow mode.
- The restore of 40 GB was not repeated.

## What stands in the way

**On a slow disk:** the six writers' 128 KiB each, a document of up to 1 MiB on three replicas (6 ms), and three requests per frame. A reused segment needs only two, but the log keeps 512 MiB and grows during a restore.

**On a fast disk, CPU time**, for checks and revocations alike:

- **The link proxy shares its cores with the vault.** During a restore the three vault nodes use 4.4 of those six cores, and the proxy 1.6. Its threads waited 9 s for a core within 3.5 s, and its one-way lag p99 was 4 to 9 ms.
  A round has two such hops, and is the largest part of the slowest checks. That is a property of the benchmark, which was left as it is.
- **The vault's profile is flat**: SHA-256 19% in three passes, reading documents 21%, receiving 12%, encryption 6%, the index's scan 7%.
- **A store uses 4.3 to 4.7 of its six cores**, and allocated 450 MB/s. In three execution traces, most waits of over 8 ms for a processor or a lock were within a mark phase, which took 15 to 37 ms every 630 ms.
  A round that was preempted in one waited 16 ms in the global run queue. Another waited 16 ms to open a new table file.

## Wrong guesses

- The stalls of 100 ms looked like the timer of a hypervisor's rate limiter. The block trace has hardly any gap above 20 ms: the disk is slow, and does not pause.
- Blob rewrites without a minimum age were a suspect for the regression. 61c3ceb4 has them too, and they wrote at most 4 MB/s.
- A lower rate alone does not help. At 60% of the minimum rate, with C and D, the slow disk was still saturated, revocation p99 was 248 ms, and the restore took 16.6 s.
- The first emulation showed no gain from A. Its files were on tmpfs, where A turns itself off.
- Joining more of the vault's reads was not built. A batch's documents are 6% of its shard's, and lie scattered.
