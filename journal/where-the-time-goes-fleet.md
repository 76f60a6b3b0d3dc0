# Where the time goes in the fleet load

## Method

A temporary build took the kernel's receive timestamp of each request and probe, and the times of the request's read, its round, its second turn and its `sendto`. It recorded them for 4 s, and then an execution trace
and a `perf` profile. [The runners' entry](runner-scheduling.md) names its commits. The machine was a shared Xeon with 32 vCPUs, on which builds and tests ran meanwhile. No answer was wrong.

```sh
tessaly bench check --protocol fleet --dataset varied --tokens 100000 --accounts 10000 --warm-up 3s --duration 9s
```

Times are in milliseconds, from the arrival in the gateway's socket until the response has been sent, so they omit the generator. *Typical* is the mean of the middle tenth of the checks by that time, and *slowest* that of the slowest 1%.

## The limit

A check needs one round trip between zones, 2.1 ms, and half of the rounds' spacing, 0.1 to 0.2 ms. It needs one receive and one send, which cost 13 µs here, and AES-GCM, a digest and a look-up, about 4 µs.
At 60,000 checks/s that is one core of a node's six. So no check need wait for a core, and the limit is about 2.3 ms at every percentile.

## Before: 38a3b843

Two nodes, with 240,000 checks each. The third lost its cores to other processes, which made checks fail in the generator, and is left out.

| Stage | Typical | Slowest | p99 of the stage |
|---|---|---|---|
| In the socket, until a runner reads | 0.76, 0.73 | **19.0, 14.0** | 17.0, 15.6 |
| Until the next round is sent | 0.33, 0.31 | 1.5, 5.3 | 2.3, 5.0 |
| The round | 2.48, 2.46 | 3.7, 3.2 | 6.9, 6.6 |
| After the round, until a runner answers | 0.74, 0.73 | 2.3, 4.6 | 4.6, 6.2 |
| Computing the answer | 0.013 | 0.02 | 0.04 |
| Sending it | 0.010 | 0.01 | 0.03 |
| **Total** | **4.33, 4.25** | **26.6, 27.1** | **22.8, 24.0** |

A typical check computed and sent for 1% of its time, and used no disk. It waited for the other zones for 57%, for a round for 8%, and for a runner for 34%.

| A node's six processors, from the trace | Processors |
|---|---|
| Runners: checks and probes | 2.83 |
| Other goroutines, mostly for writes | 1.24 |
| The collector and its sweeper | 0.07 |
| Held in a system call, 0.28 of it in the log's disk write | 0.39 |
| In the scheduler, or being woken | 0.47 |
| Idle, 0.47 of it while a goroutine was runnable | 1.01 |

Runners were runnable without a processor for 0.9 s per second: 0.48 when one started, 0.24 after a yield, and 0.11 after a lock. Threads waited 0.17 s per second for a core.
Of the node's CPU time, sending responses and probes had 19%, receiving 4%, TLS 9%, frames and streams about 10%, the poller about 8%, the check itself about 18%, and everything outside the runners 31%.

**Why the slowest were slowest.** They waited behind others while the node lacked processors. A collection ran every 1.3 s. In the traced one, marking took 1.5 processors for 55 ms, and sweeping then one for 40 ms. The runners got about 2.6
of the 3 that they needed, and the backlog outlasted the collection. Marking touched 2.5% of all checks, and 26 and 38% of the slowest; the trace suggests that most others fell into the sweep and the drain.

## After: 44cbc0dd

This commit has the [cheaper turns](prefetching-connections.md), the [new order and start of runners](runner-scheduling.md) with their first thresholds, and that day's changes to checks, rounds, writes, the heap's headroom and the generator.
Three runs of 5 s on a quiet EPYC with 32 vCPUs, all nodes pooled. It is another machine than above, where a check's two turns cost 37 µs instead of 28. The generator saw a p50 of 3.2 to 3.3 ms, and a p99 of 8.0 to 11.4.

| Stage | Typical | Slowest | p99 of the stage |
|---|---|---|---|
| In the socket, until a runner reads | 0.09, 0.09, 0.09 | **9.6, 5.3, 8.9** | 1.5, 1.4, 5.1 |
| Until the next round is sent | 0.25, 0.25, 0.25 | 0.6, 0.4, 0.3 | 0.8, 0.7, 0.7 |
| The round | 2.38, 2.37, 2.39 | 2.6, 2.4, 2.4 | 3.1, 3.1, 3.2 |
| After the round, until a runner answers | 0.31, 0.28, 0.32 | 2.6, 2.4, 2.6 | 1.4, 1.5, 2.0 |
| Computing the answer | 0.010 | 0.015 | 0.025 |
| Sending it | 0.013 | 0.015 | 0.027 |
| **Total** | **3.06, 3.00, 3.07** | **15.4, 10.6, 14.3** | **6.2, 6.1, 10.2** |

A typical check now waits for the other zones for 78% of its time, for a round for 8%, and for a runner for 13%. A node uses 4.3 to 4.4 cores, and its threads wait 0.3 to 0.4 s per second for one.

**Why the slowest are slowest.** Still the collector, although a node now collects at most once in 4 s: marking touched 0.3 to 0.8% of all checks, and 34, 54 and 58% of the slowest. Runs this short contain few collections, so their p99 is uncertain.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| p50 of 2.7 ms | The round and the wait for it, before any work | 2.63 ms of the typical check, and the generator adds 0.2 |
| p99 of 4 ms | Marking takes 1.5 of the 1.6 spare cores. Outside it, the round's own tail leaves little. | The round's p99 is 3.1 ms, of which the proxy is up to 0.6 late each way |
| 30 µs per check | The two turns alone cost more on this machine, and probes and starting runners add to them. | 13 + 24 µs in an earlier run, with 13 µs in `sendto`, which includes the caller's TCP input |

In a sampled heap profile, about half of a fleet node's 280,000 live objects belonged to its 3,333 connections, and a third to their TLS handshakes. So marking would shorten with a smaller state per connection, which was not tried.
