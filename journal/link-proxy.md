# Link proxy and process control of the local cluster

## Problem

Revocation latency and the barrier path are made of round trips between zones, so an error in the emulated delay goes
straight into those figures. The delay is 1 ms each way, and Go's timers on Linux round up to whole milliseconds. The
emulation must work without root, which rules out `tc netem` and network namespaces.

## Design

One process has a listener for each ordered pair of nodes, so it knows both ends of a connection without reading TLS. It is
separate from the nodes and the load generator, so their goroutines cannot delay its timers, and its CPU time is not counted
as theirs. Each direction of a connection queues chunks with a due time. One event loop per destination node reads and
writes all directions that lead to that node. A cut stops the writes, and at 16 MiB the reads. Discarding bytes instead
would break TLS, and turn a silent partition into a prompt error, which is the easier case for the system.

## First version: goroutines

The first benchmark used one connection. It measured the one-way latency of 64-byte messages with 1 ms configured. Bulk data uses a second
connection. The machine was a shared 32-core AMD EPYC virtual machine. The variants ran alternately, twice for 2 s each.
Cells are p50 / p99 in ms and the proxy's cores, first run then second.

| Variant | 500 messages/s | 20,000 messages/s | 2,000/s and 200 MB/s | 2,000/s and 800 MB/s |
|---|---|---|---|---|
| A. Two goroutines, timerfd through the Go poller | 1.40 / 1.81, 0.22; 1.35 / 1.60, 0.21 | 1.27 / 1.77, 1.13; 1.27 / 1.75, 1.14 | 1.35 / 1.68, 1.24; 1.32 / 1.76, 1.24 | 1.39 / 2.24, 1.76; 1.39 / 2.52, 1.77 |
| B. One goroutine, `ppoll` with 1 ns timer slack while data is queued, the Go poller otherwise | 1.42 / 1.63, 0.33; 1.44 / 1.78, 0.33 | 1.18 / 1.51, 0.84; 1.18 / 1.86, 0.85 | 1.27 / 1.55, 0.93; 1.27 / 1.60, 0.96 | 1.25 / 4.71, 1.04; 1.23 / 4.11, 1.02 |
| C. As B, always in `ppoll` | 1.44 / 1.70, 0.24; 1.27 / 1.58, 0.18 | 1.19 / 1.61, 0.86; 1.19 / 2.04, 0.88 | 1.24 / 1.48, 0.88; 1.26 / 1.53, 0.90 | 1.27 / 4.12, 1.38; 1.27 / 3.09, 1.34 |
| D. As C, with raw reads and writes | 1.41 / 1.77, 0.19; 1.41 / 4.46, 0.20 | 1.18 / 2.17, 0.64; 1.19 / 2.90, 0.66 | 1.26 / 1.78, 0.81; 1.27 / 2.67, 0.79 | 1.24 / 4.30, 1.29; 1.26 / 4.54, 1.26 |

B, C and D were prototypes without cuts or bounds. D also slept 20 ms when a connection opened, which inflates its p99.

The first runs of A had a p99 of 3 to 8 ms, and the guess was that handing chunks between goroutines woke too many
threads. The guess was dismissed: in the same minutes a direct connection with no proxy had a p99 of 0.2 to 3.5 ms, and the
kernel reported steal time: the host was busy. Removing the hand-off gains about 0.1 ms at p50 under load and nothing
when idle, so the remaining 0.3 to 0.4 ms is probably the cost of waking idle virtual CPUs. `GOMAXPROCS=1` for A, tried
once during the busy period, was worse: p50 2.6 to 3.6 ms and p99 12 to 23 ms.

A was kept (last in commit 1522e54), because the others had a worse p99 at 800 MB/s and held a thread for each active
direction of each connection.

**That conclusion was wrong.** With one connection there is one reader and one writer, and the scheduler has little to
do. At the standard load on a quiet machine, write p50 was 31 ms through the proxy and 11 ms with `--zone-rtt 0`, where
three round trips of 2 ms explain 6 ms, and the proxy used about 3 cores. On that machine a thread wake-up costs about
20 µs in the waker and 50 µs of latency, and A needed several per chunk.

## Second version: event loops

Each loop is a locked thread with non-blocking sockets that the Go poller does not watch. One `ppoll` waits for all of
them and for the earliest due time. Bytes and due times are in ring buffers, which allocate only at a new peak.

`BenchmarkDelay` now sends 64-byte messages over 30 connections between three nodes, with 1 ms configured. A latency
includes the sender's write and the receiver's wake-up. Variants ran alternately, three times for 1 or 2 s each, while
other programs used the machine. Cells are the range of p50 in ms, of p99 in ms, and of the proxy's cores.

| Load | Goroutines | Event loops |
|---|---|---|
| None (CPU includes the process start) | 0.04 | 0.02 to 0.03 |
| 600 messages/s | 1.28 to 1.29; 1.5 to 2.0; 0.21 to 0.25 | 1.11 to 1.12; 1.2 to 2.0; 0.15 to 0.16 |
| 60,000 messages/s | 1.63 to 1.86; 5.3 to 6.0; 4.7 to 5.9 | 1.16 to 1.21; 2.4 to 3.0; 2.0 to 2.3 |
| The same, proxy confined to 3 cores | 1.45 to 1.86; 2.9 to 10.5; 1.4 to 2.2 | 1.19 to 1.22; 1.9 to 3.9; 1.7 to 1.9 |
| 6,000 messages/s and 200 MB/s, busier machine | 1.52 to 1.61; 7.2 to 7.8; 1.4 to 1.5 | 1.17 to 1.21; 2.9 to 5.5; 0.8 to 0.9 |
| 6,000 messages/s and 800 MB/s, busier machine | 1.43 to 1.57; 6.0 to 8.8; 1.8 to 2.2 | 1.18 to 1.27; 6.4 to 8.0; 1.1 to 1.3 |

No message of any run arrived in less than 1.013 ms. The effect of each part, as p50 in ms and cores:

| Variant | 600 messages/s | 60,000 messages/s |
|---|---|---|
| Event loops without early wake-up | 1.16 to 1.18; 0.14 to 0.17 | 1.16; 2.2 to 2.4 |
| The same without receive timestamps | 1.27 to 1.29; 0.15 | 1.22; 2.2 to 2.3 |
| The same without yielding | 1.19 to 1.20; 0.29 to 0.30 | 1.16 to 1.17; 2.4 |
| Always waking 60 µs early | 1.12; 0.15 to 0.16 | 1.10 to 1.11; 2.9 |
| Waking 60 µs early from waits of 300 µs or more (chosen) | 1.11 to 1.12; 0.15 to 0.16 | 1.16 to 1.21; 2.0 to 2.3 |

- **Receive timestamps.** `SO_TIMESTAMPNS` on TCP gives the arrival of the last segment of a read, so the proxy's own
  wake-up is part of the delay and no byte is early. The timestamp is a wall-clock time: a forward clock step of less
  than 20 ms between an arrival and its read shortens that chunk's delay, and a larger step is ignored.
- **Yielding.** The runtime preempts a goroutine that was not rescheduled for 10 ms, also in a system call. Each loop
  unlocks its thread and yields every 4 ms instead, which halves the CPU at low rates. The proxy also sets `GOMAXPROCS`
  above its loop count, because the runtime takes a processor from a waiting thread when none is idle.
- **Early wake-up.** Always waking early makes a busy loop poll continuously, and fills the 3 cores that a benchmark
  gives the proxy.
- **Bulk limit.** One thread now reads and writes a node's bulk data, and saturates near 800 MB/s: the bulk connection
  then queued for 23 to 39 ms, against 1.1 to 1.4 ms with goroutines. Small messages still take their turn after each
  64 KiB.
- **A benchmark error.** At first small messages had a p90 of 11 ms at 800 MB/s, on all routes. Neither a blocking bulk
  receiver nor disjoint cores removed that. Taking the bulk sender out of the benchmark's own Go poller reduced it to
  2.5 to 3.7 ms, as with goroutines in the same runs. Probably the poller's thread went on to run that sender, which
  was behind schedule, and no thread polled the other connections until the runtime's 10 ms check.

## Process control

- **Ports.** Closing a probe socket and passing its port to a node races with other clusters and with outgoing
  connections, at the start and whenever the node is killed. Instead the proxy inherits a bound socket that does not
  listen, for each port. Linux assigns that port to nobody else, and `SO_REUSEADDR` lets the node listen on it.
  The ports lie below the ephemeral range; review-live.md says why.
- **PIDs.** `cluster.json` can outlive a reboot. Each process inherits a locked file, and its PID is signalled only
  while that lock is held. Unlike a comparison with `/proc`, this is portable and treats a zombie as dead.
- **Orphans.** The parent-death signal fires when the forking thread exits, so each child is started and awaited on a
  locked thread.
