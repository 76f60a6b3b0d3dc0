# Which turn comes next, and when another runner starts

## Problem

In the [fleet's trace](where-the-time-goes-fleet.md), a typical check waited 1.5 ms for a runner, half before its round and half after it, although the node left 1.7 of 6 cores unused. The limit for both waits is a thread's wake-up, about 0.05 ms.

## Method

Temporary builds switched all nodes to another variant every 200 ms of one run, and timed each check from the kernel's receive timestamp to its `sendto`. Latencies are those milliseconds, and cores are a node's. A p99 mostly shows
whether a collection fell into a variant's intervals, so the medians and the cores decided. No answer was wrong. The builds are these commits, each reverted by the next, and `tools/runner-experiment/run.py` in them runs a load:

1. "Add the experiments on idle runners, task affinity and spare processors"
2. "Add the experiments on the queue's order and a runner's start"
3. "Add the experiments on the thresholds for another runner"

## First experiment

Three runs on an EPYC with 32 vCPUs, pooled; the host delayed the first. The link proxy was still late then, which bunched the rounds. Each indented row adds to the row above it that is indented less.

| Variant | Fleet: p50 | p99 | Cores | HTTP: p50 | p99 | Cores |
|---|---|---|---|---|---|---|
| Answers before input; a runner after 100 µs | 4.62 | 25.7 | 4.57 | 3.18 | 4.42 | 2.52 |
| **Input before answers** | 4.12 | 27.6 | 4.69 | | | |
| – **A runner also from 3 queued turns per runner** | 3.98 | 19.6 | 4.69 | 2.91 | 4.33 | 2.69 |
| – – Idle runners wait on a futex; at most 5 | 4.16 | 19.3 | 4.55 | 2.91 | 5.44 | 2.30 |
| – – They keep their processors and never yield; at most 4 | 4.17 | 48.3 | 4.58 | | | |
| – – – They spin for 100 µs first | 4.25 | 61.4 | 4.72 | | | |
| – – `GOMAXPROCS` 8 on the 6 cores | 4.00 | 43.5 | 4.82 | | | |
| – – `GOMAXPROCS` 10, and no yields | 4.30 | 36.2 | 4.82 | 2.99 | 4.80 | 2.57 |
| – – – Idle runners keep their processors | 3.98 | 33.5 | 4.71 | 2.93 | 4.23 | 2.50 |
| – – – – A task queue per runner | 4.12 | 30.3 | 4.71 | | | |
| – – – – Rounds 200 µs apart instead of 400 | 4.21 | 55.7 | 4.86 | | | |

**The order mattered most.** Input that waits behind a round's answers joins one large round, whose answers delay the next input. Reading first shortened the wait in the socket from 0.76 to 0.21 ms, and lengthened that after the round from 0.69 to 0.95.
Tasks still go first once one has waited for 1 ms, so the backlog of an overload stays in the kernel.

**Bypassing the Go scheduler gained nothing.** With spare processors the wait moved to the kernel's run queues, 2.3 to 2.7 s per second instead of 0.3. Runners on a futex saved CPU, but held processors that other goroutines needed:
under HTTP, 158 goroutines per second waited over 1 ms instead of 15. On the shared Xeon, allowing only one such runner for 0.6 ms, or releasing its processor with `entersyscallblock`, saved nothing under HTTP (1.41 and 1.45 cores against 1.41).

Runners with their own connections and epoll sets were therefore not built. The variant with their two advantages, a direct wake-up and [cache affinity](prefetching-connections.md), was no faster, and ownership would need a rebalancing of its own.

## Second experiment

A new runner waited 150 to 250 µs for a processor. The scheduler puts a woken goroutine into the `runnext` slot of the waker's processor, which a runner does not give up, and an idle processor steals that slot last and after a sleep.
One run per load on the shared Xeon, with the proxy repaired:

| Variant | Fleet: µs to start; p50; cores | HTTP: µs to start; p50; cores |
|---|---|---|
| Input first, and a runner from 6 turns | 250; 3.35; 4.28 | 146; 2.69; 2.27 |
| Answers first | 239; 3.63; 4.17 | 148; 2.84; 2.18 |
| The older turn first | 237; 3.38; 4.22 | 149; 2.79; 2.26 |
| **An empty goroutine displaces the runner from that slot** | 153; 3.23; 4.29 | 69; 2.65; 2.33 |
| That, and several runners start at once | 266; 3.30; 4.39 | 83; 2.65; 2.35 |
| The requester yields its processor to the new runner | 7; 3.19; 4.30 | 6; 2.67; 2.39 |

The last row hides the requester's own wait, and cannot be used while a round resumes its checks. The start also moved out of the poller's mutex, at which runners had parked 180 times per second; that was not measured by itself.

## The whole change

Three alternating runs on the EPYC, of one commit with and without these changes and [those to a turn's cost](prefetching-connections.md). Both had the timestamps. The thresholds were 6 turns and 100 µs. These are the generator's figures, for 5 and 3 s.

| Load | Measure | Without | With |
|---|---|---|---|
| Fleet | p50 | 4.90, 4.16, 4.35 | **3.33, 3.22, 3.31** |
| | p99 | 22.8, 7.8, 15.9 | 11.4, 8.0, 8.8 |
| | Revocation p99 | 20.5, 11.1, 11.6 | 11.4, 11.0, 12.6 |
| | µs per check, without writes | 48.5, 46.4, 48.6 | **54.1, 52.4, 55.0** |
| | Servers' cores, with writes | 14.1, 13.5, 13.8 | 13.9, 13.6, 13.9 |
| HTTP, 60,000/s | p50 | 3.41, 3.38, 3.41 | **3.01, 3.01, 2.99** |
| | p99 | 4.93, 4.90, 4.80 | **4.08, 4.02, 4.02** |
| | µs per check, without writes | 72.7, 73.7, 72.6 | **82.9, 79.9, 77.8** |

So the latency cost more CPU than the cheaper turns had saved. That was not expected: the first experiment had run with writes, where runners are rarely idle.

## Third experiment

Without writes, the cores follow the number of runners that start, at about 0.1 ms each. Two runs on the shared Xeon, the second much disturbed:

| Thresholds | Fleet: starts/s | Cores | p50 | HTTP: starts/s | Cores | p50 |
|---|---|---|---|---|---|---|
| The former order and start | 2,655; 1,741 | 2.49; 2.44 | 3.49; 5.21 | 2,280; 1,929 | 1.32; 1.27 | 3.00; 3.41 |
| 6 turns, 100 µs | 6,167; 3,374 | 2.77; 2.66 | 2.81; 4.30 | 4,206; 3,155 | 1.54; 1.41 | 2.65; 3.08 |
| **12 turns, 200 µs** | 4,972; 2,386 | 2.70; 2.44 | 2.81; 4.30 | 2,368; 2,137 | 1.39; 1.30 | 2.65; 3.07 |
| 16 turns, 300 µs | –; 1,977 | –; 2.47 | –; 4.69 | –; 1,599 | –; 1.31 | –; 3.02 |

The chosen thresholds return 3 to 10% of the CPU at the same median. They were not measured on the EPYC, nor with the standard load. There the first experiment's third row had changed neither the wait in the socket nor the cores.

## Twice the load

At 360,000 fleet checks/s for 3 s on the shared Xeon, the nodes were saturated with and without the changes (first thresholds). The excess waited in the generator, which failed checks unsent after 1 s. No answer was wrong, and no write failed.
With the changes, 3,656, 5,240 and 29,758 checks failed, and revocation p99 was 152, 87 and 93 ms. Without them, 0 and 77,711 failed, at 130 and 68 ms. These runs are too noisy to rank the two.

## Wrong guesses

- That the Go scheduler's lack of priorities was the obstacle. The node lacks cores in bursts, whoever schedules them.
- That the second turn's cache misses come from changing the processor.
- That idle priority keeps other processes from disturbing a run. With the kernel's autogroups it ranks only within a session, and the first run of all variants was worthless.
