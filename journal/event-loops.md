# One event loop for checks and probes

## Problem

The [poller](many-connections.md#second-round-a-poller) served only connections with one call at a time, only among 256 of them, and only on three or more processors.
A busy stream had a locked thread instead, and the probes used the runtime's poller. So a check on the barrier path crossed three kinds of reader, and most crossings woke a thread.

## Design

One poller per process serves every connection that carries checks, and both ends of the probe streams. Ready connections wait in a queue with three priorities:
probes, tasks that complete a request, and new input. A turn reads at most 16 KiB. Another runner starts when the oldest turn has waited for 100 µs.
