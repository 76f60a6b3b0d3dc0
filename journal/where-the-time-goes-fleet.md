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
