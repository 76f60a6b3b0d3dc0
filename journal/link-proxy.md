# Link proxy and process control of the local cluster

## Problem

Revocation latency and the barrier path are made of round trips between zones, so an error in the emulated delay goes
straight into those figures. The delay is 1 ms each way, and Go's timers on Linux round up to whole milliseconds. The
emulation must work without root, which rules out `tc netem` and network namespaces.

## Design

One process has a listener for each ordered pair of nodes, so it knows both ends of a connection without reading TLS.
It is separate from the nodes and the load generator, so their goroutines cannot delay its timers, and its CPU time is
not counted as theirs. Each direction of a connection has a reader that stamps chunks with a due time, and a writer
that sleeps until then. A cut stops the writer, and at 16 MiB the reader. Discarding bytes instead would break TLS, and
turn a silent partition into a prompt error, which is the easier case for the system.

## How to sleep

`BenchmarkDelay` measures the one-way latency of 64-byte messages with 1 ms configured. Bulk data uses a second
connection. The machine was a shared 32-core AMD EPYC virtual machine. The variants ran alternately, twice for 2 s each.
Cells are p50 / p99 in ms and the proxy's cores, first run then second.

| Variant | 500 messages/s | 20,000 messages/s | 2,000/s and 200 MB/s | 2,000/s and 800 MB/s |
|---|---|---|---|---|
| A. Two goroutines, timerfd through the Go poller (chosen) | 1.40 / 1.81, 0.22; 1.35 / 1.60, 0.21 | 1.27 / 1.77, 1.13; 1.27 / 1.75, 1.14 | 1.35 / 1.68, 1.24; 1.32 / 1.76, 1.24 | 1.39 / 2.24, 1.76; 1.39 / 2.52, 1.77 |
| B. One goroutine, `ppoll` with 1 ns timer slack while data is queued, the Go poller otherwise | 1.42 / 1.63, 0.33; 1.44 / 1.78, 0.33 | 1.18 / 1.51, 0.84; 1.18 / 1.86, 0.85 | 1.27 / 1.55, 0.93; 1.27 / 1.60, 0.96 | 1.25 / 4.71, 1.04; 1.23 / 4.11, 1.02 |
| C. As B, always in `ppoll` | 1.44 / 1.70, 0.24; 1.27 / 1.58, 0.18 | 1.19 / 1.61, 0.86; 1.19 / 2.04, 0.88 | 1.24 / 1.48, 0.88; 1.26 / 1.53, 0.90 | 1.27 / 4.12, 1.38; 1.27 / 3.09, 1.34 |
| D. As C, with raw reads and writes | 1.41 / 1.77, 0.19; 1.41 / 4.46, 0.20 | 1.18 / 2.17, 0.64; 1.19 / 2.90, 0.66 | 1.26 / 1.78, 0.81; 1.27 / 2.67, 0.79 | 1.24 / 4.30, 1.29; 1.26 / 4.54, 1.26 |

B, C and D were prototypes without cuts or bounds. D also slept 20 ms when a connection opened, which inflates its p99.

The first runs of A had a p99 of 3 to 8 ms, and the guess was that handing chunks between goroutines woke too many
threads. That was wrong. In the same minutes a direct connection with no proxy had a p99 of 0.2 to 3.5 ms, and the
kernel reported steal time: the host was busy. Removing the hand-off gains about 0.1 ms at p50 under load and nothing
when idle, so the remaining 0.3 to 0.4 ms is probably the cost of waking idle virtual CPUs. `GOMAXPROCS=1` for A, tried
once during the busy period, was worse: p50 2.6 to 3.6 ms and p99 12 to 23 ms.

A was kept. The others save up to 40% of the proxy's CPU under load, but had a worse p99 at 800 MB/s, and hold an
operating system thread for each active direction of each connection. The excess delay is not subtracted: it varies
with the machine, and it makes benchmark results pessimistic rather than optimistic.

## Process control

- **Ports.** Closing a probe socket and passing its port to a node races with other clusters and with outgoing
  connections, at the start and whenever the node is killed. Instead the proxy inherits a bound socket that does not
  listen, for each port. Linux assigns that port to nobody else, and `SO_REUSEADDR` lets the node listen on it.
- **PIDs.** `cluster.json` can outlive a reboot. Each process inherits a locked file, and its PID is signalled only
  while that lock is held. Unlike a comparison with `/proc`, this is portable and treats a zombie as dead.
- **Orphans.** The parent-death signal fires when the forking thread exits, so each child is started and awaited on a
  locked thread.
