# What callers wait for during bulk work

## Problem

During `tessaly bench check --dataset varied --restore-bytes 1GiB`, check p99 was 53 to 209 ms and revocation p99 230 ms. The goal is 1.5 times the normal
check p99, and 20 ms for revocations. **It is still missed.** An earlier model-run prototype, which was not repeated, gave probes their own threads and ran Pebble in
`SCHED_IDLE`. That took check p99 in a compaction from 18.6 to 6.2 ms, and left a restore at 12.7.

## Method

Temporary code recorded every probe's round trip, log write, revocation's queue wait and commit, and the delay of a timer through the network poller. A script added
each process's `schedstat` and the disk's counters. The load was `--tokens 300000 --accounts 100000 --warm-up 4s --duration 1s` at the standard rates, on 32 vCPUs.
**Each row is one run**, and the host was unevenly busy, so the last column matters. Latencies are p99 in milliseconds, during the restore unless stated.

| Variant | Check, overwrite | Check | Revocation | Probe | Log write | Wake-up | Restore, s | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|
| No bulk work | | | | 4.2 | 1.5 | 0.6 | | 8 |
| `f41d7da9` | 219 | 33 | 90 | 14 | 11 | 2.9 | 7.3 | 8 |
| On tmpfs | 117 | 22 | 44 | 16 | 0.2 | 2.1 | 7.2 | 5 |
| Vault in `SCHED_IDLE` | 204 | 17 | 106 | 9.6 | 34 | 2.1 | 8.7 | 5 |
| `GOMAXPROCS` 12 on 6 cores | 114 | 47 | 240 | 14 | 87 | 1.8 | 11.0 | 83 |
| Those three together | 100 | 52 | 60 | 12 | 0.3 | 2.2 | 7.0 | 16 |
| Paced batches | 36 | 85 | 171 | 26 | 37 | 5.2 | 7.4 | 60 |
| **Paced batches and yields (kept)** | 27 | 28 | 47 | 17 | 7.7 | 2.6 | 6.6 | 34 |
| Also a vault with 2 processors, `SCHED_BATCH` and one disk write at a time | 34 | 23 | 43 | 13 | 6.7 | 2.6 | 7.2 | 34 |
| The same with 1 processor, and `heap_headroom` 1 GiB | 19 | 143 | 134 | 16 | 11 | 3.4 | 16.0 | 74 |
| Kept, with the vault off the proxy's cores, one disk write at a time, and 1 GiB | 18 | 22 | 37 | 8.5 | 8.7 | 2.4 | 6.6 | 10 |

## Findings

- **The worst seconds were those of the overwrite.** Nothing paced ordinary batches, and their last second overlaps the restore's first. With all three
  variants together, no later second of the restore was above 23 ms, yet its p99 was 52.
- **The link proxy waits for the vault's cores** for 2.2 s per second, against 0.6 normally. That may be half of a probe's p99, and is a property of the benchmark, which was left as it is.
- **Revocations wait for the shared disk**, which takes 880 MB/s from six processes. A commit's p99 was 76 ms, and 19 on tmpfs.
- **Wrong guess: the leader's queue.** A revocation waits there for 4.7 ms at p99, against 2.4 normally.
- **Wrong guess: too few Go processors.** Twice as many moved the wait into the kernel's run queue.
- Collections are twice as frequent as normally. Four times the headroom seems to take a third off the overwrite's tail, for 768 MiB per node. It was not isolated, and the default stays.
- A token import had a check p99 of 34 ms and a revocation p99 of 46, in 8.7 s (vCPU wait 41 s). With the yields and a third of the minimum rate it had 14 and 24, in 15.3 s (1 s).
  The rate stays. Probes then took 5.9 ms and commits 12, so a part of a check's wait is inside the gateway, and was not found.

## Decisions

**Large batches have a pacer**, under the same controller as restores and imports. It applies from 32 KiB per shard, never to revocations or single writes, and only while the process answers checks.
It delays a batch by at most 400 ms, so that no client repeats it and its authorization does not expire. The overwrite takes 7.1 s instead of 4.2. A caller with enough concurrent batches still exceeds the rate.

**Bulk work yields to the poller.** `runtime.Gosched` resumes the same goroutine before the runtime polls the network. Flushes, compactions, snapshots, a restore's scans and queued large writes now wait for a poll instead,
after each 0.5 ms and for at most that long. Unlike `SCHED_IDLE`, this cannot starve a goroutine that holds a lock. Its own gain is not established: the run without it had a busier host.
Compactions and replica copies were not measured by themselves.

## A disk that is slower than the minimum rate

On another day, revocation p99 was 239 to 254 ms again, and the restore took 11 to 13 s. A separate process timed a synchronous write of 4 KiB every 4 ms. Some seconds into the overwrite, the disk
fell from about 850 to 550 MB/s, and that write took 100 ms instead of 2. The minimum rate then exceeded what the disk could take. A restore keeps a batch of 2 MiB per shard at the leaders, so up to 72 MiB of it
waited in the three logs, and a revocation shares their frames. The overload rule did not help: it waits for 64 MiB in the apply queue, or for a stalled log.

| Option | Outcome |
|---|---|
| A lower minimum rate | With two thirds of it and smaller batches, revocation p99 was 198 ms. Some disk is slower still. |
| Batches of 512 KiB | 165 ms, and the restore took 15 s, because each shard has one batch in flight. |
| A window over the lowest recent commit latency, as in BBR | Not built. In the [restore of 40 GB](full-size-restore.md) the median revocation took 37 ms before it began, so such a window would have been full throughout. |
| **A window over the writes' baseline (kept)** | See below. |

**A pacer's unreleased bytes are at most its rate times three baselines of the write latency, plus 2 ms.** While commits are faster, nothing changes. When they are slower, the rate falls to what the disk takes, and the
rest waits outside the log. A part waits for at most 100 ms, so a shard without a quorum cannot stop the others, and about an eighth of the minimum rate remains. Without writes there is no window.
In the restore of 40 GB, writes were under twice as slow as before it, so the window should not have filled. That run was not repeated.

**The vault has at most 1 MiB of writes in progress** ([later less](bulk-disk-bursts.md)). Each shard wrote 256 KiB by itself. On a disk of the same kind, 36 such writers reached 1.6 and 1.9 GB/s and made the small write take 9 ms in the median.
Six reached 2.5 GB/s, with 1.5 ms. This matters only where a vault node shares a disk, and its own gain in a restore was not isolated.

Single runs with the load above, in two series between which the check path changed. The disk's state could not be controlled, so its own p99 is given. A *long slice* is `SCHED_BATCH` with 30 ms for the vault's threads, and a *short slice* 0.3 ms for the stores'.

| Variant | Disk p99 | Check p99 | Revocation p50 / p99 | Restore, s | vCPU wait, s |
|---|---|---|---|---|---|
| No window | 52 | 18 | 25 / 111 | 6.9 | 2 |
| No window, traced | 94 | 44 | 45 / 245 | 12 | 42 |
| No window, long slice | 103 | 18 | 60 / 254 | 13 | 4 |
| No window, on tmpfs, the vault off the proxy's cores, traced | | 28 | 16 / 38 | 6.6 | 27 |
| Second series: no window | 98 | 49 | 37 / 224 | 7.6 | 91 |
| No window, the vault's bound, both slices | 23 | 17 | 12 / 46 | 6.3 | 12 |
| Window | 62 | 27 | 53 / 150 | 18 | 200 |
| Window, long slice, traced | 43 | 23 | 29 / 90 | 9.2 | 123 |
| Window, both slices, 512 KiB for the vault | 9 | 18 | 13 / 33 | 6.6 | 10 |
| Window, both slices, `heap_headroom` 1 GiB, fewer parallel reads, more polls of the feed | 49 | 14 | 42 / 106 | 13 | 2 |

So the window about halves the revocations' tail on a saturated disk, and may lengthen the restore there. It cannot remove the tail: the disk still pauses for 50 ms, and a commit needs two of its writes.

Its own effect shows better where CPU is the limit. These are three alternating runs each of `bench restore --dataset varied --tokens 5000 --accounts 1000 --rate 500 --write-rate 100 --bytes 300MiB --overwrite-document-bytes 100`, with everything on three cores:

| | Check p99 | Revocation p99 | Restore, s |
|---|---|---|---|
| No window | 602; 430; 453 | 659; 477; 758 | 5.5; 5.6; 6.0 |
| Window | 147; 107; 180 | 189; 168; 209 | 7.1; 6.5; 6.4 |

Neither slice had a clear effect on the wake-up delay of the proxy or the stores, so neither was kept.

## What remains of a check's wait

Execution traces of the three nodes, 3 s each, and a timer in every process:

- **Wrong guess: bulk goroutines still take every processor.** All six were busy for over 1 ms at a time during 6 to 9% of a trace, and the largest part of that was checks and the links' readers.
- The proxy's timer is 3 to 4 ms late at p99, against 0.2 normally, and a probe passes it twice. The vault's bursts share its cores, and it forwards the restored bytes too. A store's timer is 1.2 to 2 ms late.
- The collector marks for 2 to 4% of the time, and its longest mark took 20 to 51 ms. The lowest check p99 of both series had four times the headroom, among other changes, but also a slow disk and so a slow restore.
- A link's reader also commits entries and answers probes. A replica hashes an entry for the first probe and again when it commits. The first took 5% of a store's CPU in a small restore.

Left to try: keep the probe's decoding for the commit; start collections early, so that nothing assists; allocate less per restored byte; and measure on separate machines, which have no proxy and no shared disk.

## A small restore while a zone is frozen

It took 14.4 s with the first zone frozen, and 6.0 s with the last. The command asks one vault copy after another for a plan, and its rule to wait 10 s while *all* handshakes time out was applied to each copy
alone. It now connects to the others meanwhile, and moves on if one is ready. One run then took 7.3 s instead of 14.4. Most of that is one handshake timeout of 2 s, and the 4 s after which another copy takes over the frozen copy's shards.

## Export and account import

An export listed the names and then read each account. List pages can now carry documents. A server of an earlier release would ignore the request and export empty documents, so stores and gateways confirm it, and the
client fails otherwise. An import parses and sends six batches at a time. They check their lines in turn, so nothing after an invalid line is sent.

Seconds for accounts with 2 KB documents, one run each, with the cluster and the command on four shared cores. Every export equaled the imported file.

| Accounts | Import before | After | Export before | After |
|---|---|---|---|---|
| 10,000 | 1.02 | 0.49 | 1.61 | 0.37 |
| 100,000 | 9.92 | 3.42 | 13.05 | 3.91 |
