# Latency at the standard load

## Problem

The first complete version gave no wrong answer at 180,000 checks/s and 6,000 writes/s, but check p99 was 10 to 27 ms, revocation p50 was 30 to 44 ms, and the
three servers used 15 cores. The targets are 1 ms and a revocation p99 of 15 ms.

All figures are from 32-core AMD EPYC virtual machines, without the vault, with 0.3 to 1.5 million tokens and runs of 5 to 8 s. The hosts have other tenants:
when the virtual CPUs waited for the host, every latency rose by up to a factor of two, so single runs show only large effects.

## What the time is spent on

A pipe round trip between two threads takes 80 to 110 µs here, and the `write` that wakes the other thread 18 µs. A nearly idle server made 23,000 context switches per
second at 27 µs each; 15% of its CPU was the Go runtime's monitor thread going to sleep. Under load a server's own work is about 2.2 cores (compression 13%, Pebble 25%,
allocation 10%), and wake-ups add about as much again. They expand to fill whatever the batching saves, because every sender sends as soon as it is free.

Without writes, check p99 is 0.8 ms. So the write path is what misses the target, in two ways: it competes for the same cores, and a check that meets a pending change waits up to a
zone round trip. The second affects an estimated 0.5 to 1% of checks, which is where the 99th percentile lies.

## Changes to the product

| Change | Gain by itself |
|---|---|
| Admin tokens on writes are authenticated under the lease | Revocation p50 14.6–15.5 ms to 9.2–10.9 ms, p99 26–29 ms to 17–23 ms; 0.6 cores (three alternating runs each) |
| A check shares the barrier of its caller's authentication | Barrier path p50 10.4–11.3 ms to 5.9–6.8 ms, p99 23–27 ms to 16–24 ms (the same runs) |
| The client spaces batches by 150 µs while one is unanswered | Without writes: servers 3.8–3.9 cores to 2.9–3.0, generator 4.5–4.7 to 3.6–3.7, p99 0.84–1.10 ms to 0.78–0.86 ms, p50 up to 0.05 ms worse. With writes no measurable change. Barrier p99 26 ms to 20–23 ms (three alternating runs each) |
| Gateways reserve revocations in advance | Revocation p50 was 1.4–1.5 ms above that of all writes, and is now equal to it (three alternating runs each) |
| Commit notices share a batch; a leased check requests a grant only when its release is late; one zstd encoder per core | Measured only together with the new proxy: server CPU did not fall (12.7–13.0 cores before, 13.1–13.3 after). No gain is claimed. |

The first of these was the largest and was found last. The benchmark calls with an admin token, writes carried no send time, and so each paid for a barrier before it was forwarded. The
clue was a write p50 of 15 ms on an idle cluster, where three round trips and an fsync explain 9. It had been put down to wake-ups.

## Changes to the harness

These changed the figures without making the product faster.

| Change | Effect |
|---|---|
| A `GOMAXPROCS` of 8 instead of 32 for each process | Check p99 16 ms to 5.3 ms (one run each) |
| The [rewritten delay proxy](link-proxy.md), with the three changes above that gained nothing | Write p50 20–22 ms to 15 ms |
| 8 dedicated cores per server instead of 6 | Check p99 3.8–7.4 ms to 2.3–3.0 ms, revocation p99 17–26 ms to 14–16 ms. The default is now 7, which leaves room for the vault. |

## What did not help

One run each, on six cores per server, where the unchanged code gave a check p99 of 3.5 to 7.5 ms.
The commit "Try pacing Raft appends, validity updates and fsyncs" has the code of the first four.

| Attempt | Check p99 | Servers' cores |
|---|---|---|
| Raft appends at most once per millisecond per peer | 6.7 ms | 13.3 |
| Validity updates at most every 0.5 ms | 5.7 ms | 13.9 |
| One fsync per millisecond | 5.3 ms | 13.6 |
| All three | 4.9 ms | 13.5 |
| Separate gateway processes on three cores each | 6.8 ms | 16.5 |
| `GOMAXPROCS` 12 on six cores | 6.5 ms | 13.5 |
| `GOGC=400` after a 2 s warm-up | 12.5 ms | 14.0 |

The guess was that the number of messages drives the CPU time. Pacing them saved none. A larger heap is worse until its pages have been touched once; after a 10 s warm-up it was
better in both of two runs (4.8 against 7.4 ms, 2.3 against 3.0 ms, the second pair with unequal host noise), which is too little evidence to spend memory on.

## Second round: hand-offs, the heap and the write path

Check p99 was still 8.8 ms with the vault. Histograms were added at four points: the time a batch is held in the client, from its send to its arrival at the gateway, its
service, and the wait for a pending change. The figures below are from quiet 32-vCPU machines at the standard rates, with 0.6 to 1 million tokens and runs of 7 or 8 s. They are single
runs unless a count is given. *Wait* is the time for which the virtual CPUs waited for the host. It matters as much as most changes: one binary gave a p99 of 2.2 ms at a wait of 20 s and
4.1 ms at 67 s.

| Step | Check p50 | p99 | Revocation p99 | Servers' cores | Wait |
|---|---|---|---|---|---|
| Start, with the encoded validity tail | 1.22 | 13.6 | 33.8 | 14.2 | 89 s |
| [Heap headroom and huge pages](garbage-collection.md) | 0.70 | 12.0 | 31.5 | 14.8 | 13 s |
| Harness: the vault, the proxy and the generator on separate cores | 0.82 | 4.6 | 22.5 | 13.0 | 3 s |
| Validity stream and client without hand-offs; first [write-path](write-path-cost.md) and [replication](replication-cost.md) changes; the watermark's own key | 0.49 | 1.74 | 12.2 | 11.4 | 5 s |
| [Own gRPC server](many-connections.md), whose check stream reads its connection; the remaining write-path changes (two runs) | 0.35, 0.37 | 1.16, 1.26 | 11.2, 11.6 | 7.9, 8.4 | 0.3 s, 9 s |

The third row is the largest single step, and it is not the product's: the vault's bursts delayed the generator's pacing threads (lag p99 4.3 ms against 0.6 ms), which counted as check latency.

What single changes gained, where that was isolated:

| Change | Gain |
|---|---|
| The client makes its call on [its own HTTP/2 connection](../internal/transport/grpcstream/stream.go), and writes from the goroutine that makes a batch due | Without writes: hold p99 370 to 220 µs, p50 0.43 to 0.40 ms, generator 3.6 to 3.2 cores, check p99 unchanged. Far less than the expected 0.15 ms: a goroutine hand-off on one processor is cheap, and the thread wake-up behind the socket remains. |
| A watermark blocks only the checks of tokens that it can expire | Without writes, 36 waiting checks per second and gateway to none. |
| Acknowledgements and releases leave from the goroutine that received their cause | Not isolated. With the direct stream, a waiting check's median fell from 1.4–1.6 ms to 1.3 ms. |
| The check stream reads its own connection, and answers batches that arrived together in one write | Not isolated from the new server. Send to arrival fell from 110 to 80–90 µs. |

## Streaming during the Raft round, and other options that lost

The commit "Try streaming before the commit, polling, and the leader's zone last" has the code, switched by the environment variables in the table. All runs were on one machine within four minutes, with the vault.
All but the first had the spinning generator, so the second row is their reference.

| Option | Check p50 | p99 | Waiting checks per second and gateway | Their median wait | Revocation p50 | p99 | Servers' cores |
|---|---|---|---|---|---|---|---|
| As shipped (two runs) | 0.35, 0.37 | 1.16, 1.26 | 291, 282 | 1.3 | 8.5, 8.6 | 11.2, 11.6 | 7.9, 8.4 |
| The generator spins instead of sleeping (`XSPIN`, two runs) | 0.30, 0.32 | 2.02, 2.14 | 279, 266 | 1.3 | 8.5, 8.6 | 12.5, 14.0 | 7.8, 8.1 |
| Changes streamed when proposed (`XO`) | 0.31 | 2.43 | 332 | 1.6 | **6.1** | 11.2 | 8.0 |
| The leader's zone receives changes last (`XL`) | 0.31 | 2.19 | 229 | 1.3 | 8.7 | 13.6 | 8.1 |
| The gateway polls a check connection for 400 µs (`XPOLL`) | 0.23 | 1.57 | 310 | 1.4 | 8.8 | 16.0 | 9.3 |
| The client polls too (`XC`) | **0.12** | 2.00 | 277 | 1.3 | 8.6 | 14.5 | 9.6 |
| Batches 50 µs apart instead of 150 (`XB`) | 0.26 | 2.37 | 315 | 1.3 | 8.6 | 12.4 | 8.9 |

**Streaming overlapped with the Raft round** saves a revocation 2.4 ms, but a key is pending for the log write as well, so about a fifth more checks wait, and each a fifth longer. The prototype cannot retract
an entry that a new leader discards; a complete version would add that to the part of the protocol that is hardest to get right. Revocations meet their target without it and checks miss theirs, so changes
are streamed after the commit.

**Sending to the leader's zone last** removes a sixth of the waits. The effect on p99 was below the noise, and a dead gateway in another zone would then need a timer to keep the near one from being suspended.

**Polling** halves the median and damages the tail. The likely cause is that a goroutine that never blocks keeps its processor's queue, and sometimes the runtime's network poller, waiting until the 10 ms preemption: the p99 of
waiting checks rose from 3 ms to 6–10 ms.

Also without effect: a kernel time slice of 100 µs (p99 1.24 and 1.35 ms against 1.31 and 1.38), a timer slack of 1 µs (1.79 ms, with more CPU), and 12 processors on 7 cores.

## Roofline, and what remains

| Part of a check under a lease | Limit on these machines | Measured median |
|---|---|---|
| Generator's lag and waiting for a batch | 0 with one message per check | About 100 µs |
| Client to gateway: a write and a thread wake-up | About 70 µs (18 and 50) | 80–90 µs |
| Service of a batch of ten | About 12 µs (1.2 µs for each hash and two cache misses) | 30 µs |
| Gateway to client | About 70 µs | About 120 µs |
| Total | About 0.15 ms | 0.37 ms |

The 99th percentile has two parts. 0.47% of checks meet a pending change, because the most popular accounts are also the most often written, and wait for up to a zone round trip. Three quarters of those end
above 1 ms, and no faster code changes that. So at most 0.65% of the others may exceed 1 ms. About 1% of batches take more than 0.6 ms to reach the gateway's goroutine. In an execution trace, 14% of those overlapped
a garbage collection. In 55%, the goroutine had not been woken although most processors were idle, and in 27% it counted as running. Both suggest that the kernel had queued the thread behind another one,
which was not confirmed with a kernel trace.

## At the full size

With 30 million tokens, a run that started right after the preload had a check p99 of 2.9 ms and a revocation p99 of 185 ms. Compactions took 38% of a node's CPU, and three stores and three vault copies
shared one disk. After 23 s the check p99 of each second fell to 1.0–2.4 ms. The benchmark now waits for those compactions, since a preload writes at 20 times the standard rate. A real bulk import would have the same
effect on revocations. Those compactions were later found to be the vault's, and are now [paced](vault-ingest.md#pacing-the-indexs-compactions).

## A thread for a busy stream

The guess above, that woken threads queue behind running ones, was right. `/proc/PID/task/*/schedstat` showed the three servers' threads waiting in run queues for 1.6 to 2.0 s per
second while they ran for 7 s, on 18 cores. The kernel's settings suggest that it packs threads onto few vCPUs on purpose, and its default time slice is 2.8 ms. The earlier trial of
a 100 µs slice gave it to every thread. A waking thread preempts only one with a *longer* slice, so that trial could not have worked.

A check stream's reader can instead call `poll` itself, on a locked thread that alone has the short slice. Check p99 in milliseconds, three alternating runs of 6 s with 300,000 tokens and the vault:

| Blocking reader in | Short slice for | Socket left in the runtime's poller | First machine | Second machine |
|---|---|---|---|---|
| Neither side (before) | Nothing | | 1.74; 1.38; 1.41 | 2.70; 1.18; 1.50 |
| Neither side | The generator's pacing threads | | 1.51; 1.16; 1.48 | |
| The client | It and the pacing threads | No | 2.21; 1.21; 1.22 | |
| Both sides | Nothing | No | 1.25; 1.01; 1.18 | |
| Both sides | Both and the pacing threads | No | 1.06; 1.06; 1.20 | |
| The gateway | It and the pacing threads | No | 0.93; 1.03; 1.03 | |
| The gateway, never yielding its processor | It and the pacing threads | No | 1.03; 1.04; 0.96 | |
| The gateway | It | No | | 2.38; 1.17; 1.25 |
| The gateway | It | Yes | | 1.96; 1.02; 1.25 |
| The gateway | Nothing | Yes | | 1.22; 1.06; 2.91 |

So the gateway's side gains, the client's hardly does, and the socket can stay in the runtime's poller. The second machine was too noisy to show what the slice adds, and the first version
(`7bcc98d`) left out both the slice and the lock as needless. **That was wrong.** Separate runs differ by more than the effect, so the next experiment switched between three variants every 2 s
within one run of 150 s, with 30 million tokens. These are the quartiles of each second's p99, 50 seconds per variant:

| Variant | Lower quartile | Median | Upper quartile |
|---|---|---|---|
| The runtime's poller | 1.14 | 1.25 | 1.49 |
| `poll` on any thread | 1.13 | 1.30 | 1.52 |
| `poll` on a locked thread with a 100 µs slice (chosen) | 0.85 | 0.98 | 1.30 |

The same experiment on gateways of three cores without a store, beside a saturated disk, showed no clear difference.

The gain has limits. It needs Linux 6.12, and applies only to streams with over 1,000 messages per second, and to one of them for every three processors, because a thread in a system call keeps its
processor until the runtime takes it back. A gateway whose checks come from thousands of slow callers does not use it.

## Not tried

- Acknowledgements between gateways, which would halve the time that a key is pending.
- Prefetching a batch's index entries. Cache misses are about a third of a check's CPU at the peak rate.
