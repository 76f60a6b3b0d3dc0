# The harness's share of the tail

None of the changes here makes the product faster. A comparison needs the same generator on both sides.

## Problem

Under the fleet load the generator, the vault and the link proxy shared 14 cores, and their threads waited 3.4 to 4 s per second for one. Nobody knew how much of a check's p99 that was.
The report now has two more measurements:

- `proxy_lag_*`: how long after its due time the proxy starts to write a chunk. A round trip has two.
- `read_lag_*`: the time from an answer's kernel receive timestamp to its read, on one connection in 15.

Figures are in milliseconds, from a 32-vCPU Intel Xeon virtual machine on which builds and tests also ran, with 200,000 tokens. Where a table says so, the variants were switched at random each second within one run.
The same experiments on an otherwise idle AMD EPYC machine showed nothing, because its host took 6 to 19 of its cores during those minutes.

## The proxy

Its lag p99 in each of four seconds, switched within one run of the fleet load. Its median was 0.05 in every row.

| Cores of the proxy | Lag p99 |
|---|---|
| The 14 shared ones (before) | 5.6, 5.2, 2.8, 3.8 |
| The same, with a 100 µs time slice | 3.9, 2.2, 2.5, 3.3 |
| The same, with the vault on two others | 3.4, 3.2, 2.6, 2.8 |
| Three, shared with a vault in `SCHED_BATCH` | 1.0, 1.3, 1.3, 1.5 |
| **Two of its own (kept)** | 0.61, 0.44, 0.55, 0.62 |

So the emulated 2 ms round trip had a p99 of 5 ms or more, and now has about 2.1 in the median and under 3.2 at p99. Under the standard load the proxy already had three cores, and a p99 of 0.2 to 0.4 in quiet seconds.

In a second run, two loops instead of six gave 0.2 to 0.6, and spinning gave 0.16 to 0.21 with an outlier of 1.9 ("Try a link proxy that spins, with fewer loops"). Neither was kept: with `--server-binary`
the proxy is that binary's, so a change to its code would show as a gain of the product. Core sets apply to both sides.

## The event loops

A profile was flat: 40% in the kernel, and no function of the generator above 5%. So the waits had to go, not the work. Nine loops, switched within one run on a very busy machine; medians of five seconds:

| Loops | Send lag p50 / p99 | Read lag p50 / p99 | Check p50 / p99 |
|---|---|---|---|
| Sleeping, on 12 shared cores | 0.25 / 22.5 | 0.74 / 13.5 | 7.0 / 38 |
| The same with `GOMAXPROCS` 32 | 0.34 / 32.8 | 0.95 / 14.9 | 8.0 / 40 |
| Sleeping, on a core each | 0.11 / 14.0 | 0.37 / 6.5 | 5.0 / 24 |
| **Spinning, on a core each (kept)** | 0.05 / 6.3 | 0.20 / 5.8 | 4.2 / 20 |

The kept design against the earlier twelve sleeping loops, in one run each with the same servers:

| Generator | Send lag p50 / p99 | Read lag p50 / p99 | Check p50 / p99 | Server CPU per check, µs |
|---|---|---|---|---|
| Before | 0.11 / 3.6 | 0.21 / 3.2 | 4.2 / 19 | 42 |
| After | 0.007 / 0.73 | 0.07 / 1.4 | 3.6 / 22 | 38 |

The p99 was the servers' in both. Their CPU time probably fell because a write over loopback no longer wakes a thread. The generator's own CPU time now includes the spinning, and says nothing about its cost.

A loop cannot be locked to its thread: the runtime requires a coroutine to be resumed on the locked thread that created it, and loops read each other's answers. So a loop compares its thread's ID before each poll,
and the core follows it. That happened about 150 times per second in all.

**The floor** of a fleet check on that machine is thus about 2.15 ms in the median. At p99 the harness still adds 0.7 for the send, 0.4 for each direction of the round and 1.4 for the read, which do not all coincide.

## Wrong guesses

- **Spinning is useless.** [An earlier trial](fleet-load.md#a-cheaper-loop) spun on shared cores, where a loop still queues behind other threads.
- **Nine pinned loops are worse than twelve free ones.** Two runs had a lag p99 of 16 and 23. The threads' affinities showed that nothing was pinned: the condition counted the cores after the generator had been confined.
- **Idle-priority builds do not disturb a run.** The kernel's autogroups give each session an equal share, and every node has its own session.

## The Go client's share of the standard load

"Trace the client's share of a check, and try shorter batch spacings" has the code. The spacing was switched within each run. Cells are p50 / p99, from the quieter of two runs.

| Spacing of batches | Hold | Send | Answer in the socket | Decoding and handlers | Servers' cores | Check p50 and servers' cores in the other run |
|---|---|---|---|---|---|---|
| **An eighth of the latency (kept)** | 0.21 / 0.72 | 0.03 / 0.11 | 0.06 / 0.61 | 0.05 / 0.21 | 8.43 | 3.62; 6.15 |
| A sixteenth | 0.13 / 0.42 | 0.03 / 0.10 | 0.06 / 0.53 | 0.03 / 0.14 | 8.22 | 3.50; 6.51 |
| 75 µs | 0.06 / 0.21 | 0.02 / 0.09 | 0.07 / 0.66 | 0.02 / 0.08 | 8.55 | 3.43; 6.60 |

The client accounts for 0.35 ms of the median, of which the hold is 0.21. Half the spacing gains 0.1 ms there, and in the longer run cost the servers 0.36 cores, or 2 µs of a check's 14. No run resolved a gain at p99.
The spacing stays, because the gateways' cores at full size are further from their target than this latency is.
