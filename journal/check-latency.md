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

## Not tried

- Streaming changes during the Raft round instead of after it. That saves a write one round trip, but lengthens the time that a key is pending by the fsync, and gateways would have to retract entries.
- Sending to the leader's own zone last, which shortens the pending time at one gateway in three.
- Calling the store of the same process directly instead of through gRPC, and one stream for all forwarded writes.
