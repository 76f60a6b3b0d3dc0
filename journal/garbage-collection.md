# Garbage collection

## Problem

On separate machines, the spikes of check latency coincided with mark phases of 120 to 160 ms, every four seconds. The index is outside the heap, yet a node's live heap was 600 to 860 MB and rich in pointers.
Most of it was the validity stream's tail, which kept 32 MiB of decoded entries for each led shard, documents included, and the Raft log's entry cache.

## Options

Single runs of 8 s at the standard rates on a 32-vCPU machine, with 1 million tokens. The hosts' noise differed between the runs, so the collector's own figures are the evidence, and the latencies are not.

| Option | Live heap | Collections in 7 s | Collector's CPU | Result |
|---|---|---|---|---|
| The tail holds only validity changes, encoded once, in chunks without pointers | 123 MB | 11 | 0.52 s | Kept. A small heap is marked quickly, but collected often. |
| And at least 512 MiB between collections | 120 MB | 3 to 5 | 0.15 to 0.28 s | Kept, as `heap_headroom` |
| And huge pages on the heap | 121 MB | 4 | 0.18 to 0.21 s | Kept. CPU per check without writes was 18.7 against 21.4 µs in this pair, but 20.9 in the first row's run, so the gain is not established. |
| 1 GiB (two runs, with later changes) | 176 MB | 1 | 0.04 s | Check p99 1.33 and 2.88 ms, against 1.34 to 1.63 ms with 256 MiB |
| 2 GiB | 205 MB | 0 | 0 | Check p99 10.7 ms against 3.3 ms |

A larger heap was expected to be better, and was worse. These virtual machines fault a page in slowly the first time, and a heap that is still growing does so all the time. The default is 256 MiB.

With the [Raft cache](raft-log.md) free of pointers too, a mark phase takes about 7 ms, and there are 0.7 per second. They account for a seventh of the [slow batches](check-latency.md).

## How the headroom is kept

`GOGC` is a ratio, and a gateway's live heap varies from a few to hundreds of megabytes with its connections. An untouched ballast would count against `GOMEMLIMIT`. So a goroutine sets the percentage from the
live size, and skips small changes because each stops the world.

The runtime no longer asks for huge pages. The process allocates its headroom once, advises that range, and frees it without touching it. That relies on the runtime keeping its mappings and preferring
low addresses; if it stopped doing so, only the advice would be lost. The range was at first twice the headroom, which
[probably kept a burst's memory resident](validity-index.md#the-whole-process).
