# What a write allocates and repeats

## Problem

Writes made three quarters of a node's allocations, and so caused most of its collections, which are in the tail of the checks. These are single profiles of 38a3b843 on a shared 32-core Xeon, for all gateways and stores together:

```sh
tessaly bench write --check-rate 0 --dataset varied --tokens 200000 --accounts 20000 --duration 8s [--voters-per-zone 2]
```

| Per write | Three nodes | Six nodes, six voters | Least |
|---|---|---|---|
| CPU, µs | 958 | 1,800 | |
| Evaluation; of that [reads](write-reads.md) | 109; 62 | 117; 69 | |
| Compression | 48 | 54 | 30, as in a loop |
| Commit on the replicas | 37 | 85 | |
| SHA-256, wherever it runs | 28 | 41 | 3.5 per replica |
| Memtable; flushes | 29; 12 | 53; 31 | |
| The vault's feed | 30 | | |
| System calls; the scheduler; allocation, which overlap those | 162; 61; 78 | 340; 121; 134 | |
| Allocated, KB; objects | 73; 389 | 128; 680 | 3.4 KB per replica |

The rest is Raft, its log and the validity stream. One suspicion was wrong: a write needs no round of probes of its own. The gateway asks for one per 20 ms, and only if no check has.

## Changes

| Change | Before, per write | After |
|---|---|---|
| A replica decodes and hashes an entry once. The evaluation, the answer to a probe, the publication and the commit each hashed it. | 39 µs in `followProposal` | 16 µs |
| The leader encodes an entry straight into its proposal. | 3.4 KB | None |
| A decoded entry takes five allocations, and a position one. | 44 objects | Not counted by itself |
| A principal's access needs no allocation. | 12 objects | None |
| A streamed document, its fingerprint, its compression and gRPC's large messages use buffers that outlast collections. | 7.9 KB for decoding requests, and 2.1 KB in gRPC's pool | 3.3 KB, which are forwarded and unary writes, and under 0.5 KB |

A follower reuses a decoded proposal only for the same term, previous hash and bytes. A leader does not keep its bytes: it proposes each sequence of its term once, and forgets a proposal that Raft has refused.

The pools were `sync.Pool`s before. The few documents above 32 KiB take half of the time of compression, and a pool per processor that two collections empty rarely has a buffer of that size. `base/bufferpool` keeps up to 16 MiB.
Documents that alias the receive buffer were rejected, because a write that waits would have to copy its own, and the strings beside them outlive the write.

## All changes together

These are three alternating runs on a quiet 32-vCPU EPYC, of 0875341a with and without the changes of this file, of the reads and of the [compactions](write-amplification.md). Compactions while idle came later. No answer was wrong, and no request failed.

```sh
tessaly bench check --dataset varied --tokens 2000000 --accounts 130000 --warm-up 1s --duration 16s
```

| | Without | With |
|---|---|---|
| Loading the tokens, s | 12.5; 11.7; 8.9 | 7.7; 7.3; 7.6 |
| CPU of the whole run on the host, s | 757; 687; 653 | 620; 619; 605 |
| Server cores | 9.70; 9.70; 8.48 | 8.77; 9.58; 9.23 |
| CPU per check, µs | 18.8; 14.2; 18.1 | 14.7; 14.4; 12.7 |
| Gateway and store CPU per write, µs | 956; 1,070; 752 | 912; 1,075; 1,029 |
| Check p99, ms | 7.1; 5.8; 5.8 | 6.9; 5.8; 5.9 |
| Revocation p99, ms | 136; 8.4; 10.9 | 120; 8.4; 16.3 |

**That shows no gain per write.** The figure is a remainder, and a compaction of the load that falls into the period without writes lowers it, as it probably did in the first and third run without the changes.

Writes alone need no subtraction. These are alternating runs on the shared Xeon, whose other load changed from run to run, and here the changes include compactions while idle. No answer was wrong, and no write failed.

| `bench write --check-rate 0 --dataset varied --tokens 200000` | Without | With |
|---|---|---|
| 6,000 writes/s: gateway and store CPU per write, µs | 973; 912; 822 | 922; 806; 785 |
| Of that, evaluation | 117; 93; 96 | 68; 62; 54 |
| Decoding and hashing | 41; 40; 22 | 19; 15; 16 |
| Revocation p99, ms | 23.4; 13.4; 16.9 | 20.9; 9.7; 18.3 |
| The vault's lag p99, s | 0.63; 0.62; 0.62 | 0.64; 0.62; 0.62 |
| Peak without documents or vault: thousand writes per second; µs per write | 52, 39; 207, 247 | 60, 57; 183, 196 |
| Peak with documents on 32 shards, the most files per flush | 31, 21; 433, 515 | 41, 26; 343, 466 |

## Rounds of revocations alone

A revocation starts a round after 0.5 ms, in which every other shard proposes its few writes too. The guess was that leaving those to a later round saves their proposals, and a first pair of runs showed 12% fewer objects and 50 µs less.
Then one binary chose a variant at random every 250 ms. The figures are medians of 18 to 25 such periods on the shared machine, and the CPU includes the checks. Latencies are means in the store.

| Other shards join a round after | Voters | CPU per write, µs | Rounds; proposals per write | Revocations; other writes, ms |
|---|---|---|---|---|
| Always (kept) | 3 | 1,056 | 0.285; 0.64 | 5.8; 7.0 |
| 3 ms | 3 | 1,023 | 0.289; 0.54 | 5.7; 7.5 |
| 4.5 ms | 3 | 1,051 | 0.299; 0.51 | 5.6; 7.6 |
| Always | 6 | 1,733 | 0.384; 0.57 | 5.3; 6.9 |
| 3 ms | 6 | 1,741 | 0.396; 0.53 | 5.4; 7.3 |
| 4.5 ms | 6 | 1,616 | 0.416; 0.53 | 5.1; 7.0 |

No consistent gain pays for the half millisecond. The commit "Propose only the shards with a revocation in an early round" has the code.

## What stands between this and 450 µs

**The target is missed.** At 6,000 writes/s a write still costs about 800 µs on this machine, and the same write at the peak rate 340 to 470. What this file covers is now about 250 µs of that: the gateway 40 and its compression 50, evaluation 60, the memtables 25, flushes 25,
the feed 30, and decoding and hashing 17. Compactions, which these short runs lack, add to it. Most of the rest is paid per round and not per write. A round has 3.5 writes on three nodes and 2.6 on six, because a revocation starts one, and it needs its frames, log writes and wake-ups.
Halving those would delay revocations, whose p99 is above its target too.

| Not built | Bound on its gain | Why not |
|---|---|---|
| A faster compression | 30 µs | S2 writes 60% more bytes, which every replica hashes, encrypts and stores. |
| No contexts and timers per write in the gateway | 14 objects, about 8 µs | They end the wait for a lost leader at once, and a tick would add up to 20 ms. |
| The feed sends the log's own bytes | 5 µs | Its cost is mostly encryption and system calls for 10 KB. |
| Fewer rows per write | 2 µs per row and replica | It changes the stored format. |
