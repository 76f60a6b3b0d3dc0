# Why a write still costs 1,000 µs

## Problem

The targets were 450 µs of gateway and store CPU per write at 6,000/s, 1.2 cores at a twentieth of the standard load, and six voters within 10% of the latency of three. **All three are missed.**
The figures are three runs of the [command for idle groups](idle-groups.md#changes), after the [shorter waits of a revocation](revocation-latency.md).

| Cluster | CPU per write, µs | Cores | Check p50 / p99, ms | Revocation p50 / p99, ms |
|---|---|---|---|---|
| Three nodes | 1,001; 1,008; 962 | 9.2; 9.3; 8.9 | 3.7 / 7.0; 3.8 / 7.6; 3.6 / 6.8 | 5.0 / 8.2; 5.1 / 9.2; 4.8 / 7.9 |
| The same, a twentieth of the load | | 2.7; 2.9; 2.5 | 2.7 / 3.8; 2.7 / 4.0; 2.6 / 3.6 | 4.2 / 5.5; 4.3 / 5.7; 3.9 / 5.2 |
| Six nodes, three voters | 1,063; 1,174; 1,161 | 13.3; 13.8; 13.8 | 5.2 / 10.8; 4.7 / 10.6; 4.8 / 10.2 | 7.6 / 14.8; 6.9 / 14.0; 7.0 / 13.2 |
| Six nodes, six voters | 1,278; 1,334; 1,387 | 14.8; 15.1; 15.4 | 6.4 / 15.4; 6.6 / 17.0; 6.9 / 17.7 | 11.0 / 22.9; 11.2 / 23.0; 11.7 / 23.7 |

## Where it goes

The following are single `perf` runs of three nodes on four cores of a busy machine. There, saturation makes the batches large, and a write at 5,400/s cost 380 µs. That is the work per write, and it is flat:
evaluation 14% (Pebble reads 9%), compression 8%, the memtable 6%, flushes 4%, decoding and hashing on the replicas 3%, and the clock's system call 2.6%.

The other 600 µs depend on how few writes share a round. At 300 writes/s, where each has its own, the nodes made these system calls per second:

| Call | Per second | Share of the CPU |
|---|---|---|
| `epoll_pwait` and `futex` | 10,500 and 4,700 | 7% and 8% |
| Socket writes | 4,100 | 8%, and 3% for the reads |
| Log frames | 700 | 9% |
| `timerfd_settime`, mostly the deadline of a cork | 5,200 | 1% |

A write needs nine of those socket writes: the forwarding, two appends, two acknowledgements, two releases, and two replies. A revocation's latency needs a round of its own, so fewer rounds are no option.
The only large lever that was ever measured is [a single leading store](write-wake-ups.md#where-the-cpu-goes), at about a quarter. It was not built, because one failure would then stop every shard's writes.

## Did a write become more expensive?

At the standard load the benchmark reported 957 to 1,050 µs, against 763 to 867 for e4225d2, although the servers used fewer cores. That figure is a remainder: the measured period's CPU, less the cost of its
checks in a period without writes. So work that checks and writes share is charged to the checks. Two other loads avoid the probes as shared work. These are three alternating runs of e4225d2 and a9729022 on 32 vCPUs,
with `--dataset varied --tokens 200000 --warm-up 3s --duration 5s`:

| Gateway and store CPU per write, µs | a9729022 | e4225d2 |
|---|---|---|
| Writes alone, with nothing subtracted: `bench write --check-rate 0` | 1,090; 1,074; 926 | 1,411; 1,263; 1,195 |
| The standard load with `--path lease` | 1,034; 1,136; 1,205 | 927; 886; 797 |

**The guess that the rise was only the attribution was half right.** Alone, a write costs 15 to 23% less than before. A write of e4225d2 needed a round of probes for its admin token, which at the standard load the checks had
already paid for. With leases it needed none, and there a write costs 12 to 51% more now. That cause was not isolated. In a local profile with leases, probe rounds and their answers were at least 5% of the samples.

The benchmark's own profiles (`--profile-dir`) of the three nodes at the standard load, from one run on a busy host, had 8.1 cores. One percent is about 14 µs per write. The rows overlap.

| Part | Share | Could be removed |
|---|---|---|
| The event loop: checks, rounds and answers to probes | 32% | Under 2%, by the last two rows |
| The links' readers, with Raft and the rounds of evaluation | 30% | |
| System calls | 25% | Only with fewer rounds, which revocations would wait for |
| The scheduler; allocation | 6.7%; 6.3% | |
| Reads of Pebble | 4.6% | About 1%, the request IDs |
| The log; applying; compression | 3.7%; 3.3%; 3.2% | |
| The boot-time clock; `timerfd_settime` | 2.3%; 1.5% | 0.8% is one reading per check, for the age of the topology |
| Decoding and hashing proposals | 2.6% | 1.1% repeats at the commit what a probe has done |

In a local profile, neither the collector, logging nor the metrics reached 2%. Together the removable parts are about 3% of the CPU, which is the range of three runs of one binary, and two of them are in
the commit and freshness code. None was built.

## Changes

**Rows of any usual size are cached.** A count of the leader's reads found 2.5 per write: 1.1 of markers, 0.5 of accounts, 0.4 of tokens and 0.4 of request IDs. The cache had slots of 189 bytes, and
the median account of the varied data has 325, so it had helped only the uniform data. It is now a ring of records of up to 4 KiB, in the same memory. It also keeps the rows of a token, which a revocation reads twice.
Reads of accounts fell from 0.50 to 0.04 per write, and those of markers from 1.1 to 0.8. The gain in CPU is below the noise of the runs.

**[An unfilled log segment ends early](raft-log.md#direct-writes).**

## Six voters

They cost 14 to 20% more CPU per write than three on the same nodes, and 43 to 73% more check p99 and 55 to 80% more revocation p99.

The guess was Raft's choice of [spare followers](spare-follower.md): by store ID, so that a commit could wait for three other-zone fsyncs while the leader's own zone delayed its write. The commit
"Prefer the leader's zone among its needed followers" changes that, and is in the table above. Without it, revocation p50 was 12.0, 11.3 and 10.8 ms, and p99 32.5 (on a busy host), 23.3 and 22.4 ms. That is no gain, so it was reverted.

The likelier cause is queueing. Each of six nodes has three processors, which are about 80% busy, and checks, which wait for no fsync, slow down as much. That was not confirmed with more cores.
A [commit offer](commit-offers.md) also needs two stores to be a quorum, so with six voters a forwarded revocation takes a round trip more.

## Not built

| Idea | Bound on its gain | Why not |
|---|---|---|
| Read the boot-time clock without a system call, from a cached offset | 2% | Leases depend on that clock, and a resume would have to be inferred from the wall clock. |
| Keep the filter of request IDs at the generated ones. A caller's own ID can move it away, so 0.4 to 0.8 reads per write remain. | 1% | They are the cheapest reads. |
| Set no timer for a cork | 1% | The first guess was 5%, from the number of calls. |
| Let a quiet spare wait for the next tick | 3% at a low load, estimated | A late follower would then delay a commit by 20 ms instead of 3. |
