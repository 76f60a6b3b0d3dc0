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

## Under the fleet load

The [fleet's tail](fleet-capacity.md#what-is-left) was attributed to the collector without a trace. An execution trace of one node with six processors, on a shared Intel Xeon virtual machine, had two cycles in 3 s. Cells are mean numbers of goroutines.

| Period | Mark workers | Assists | Idle workers | Runners running | Runners runnable | Others runnable |
|---|---|---|---|---|---|---|
| The 300 ms before | 0 | 0 | 0 | 3.07; 3.03 | 1.1; 1.1 | 1.5; 1.5 |
| The mark phase, 53 and 59 ms | 1.48; 1.47 | 0.05; 0.05 | 0; 0.03 | 2.69; 2.49 | 2.3; 2.4 | 3.5; 4.5 |
| The 50 ms after | 0.02; 0.09 | 0 | 0 | 3.50; 3.36 | 1.6; 1.8 | 3.0; 3.8 |

So mark phases took 4.7% of the time, which puts them inside the p99. Each takes an eighth to a sixth of the runners' capacity, which is about 10 ms of backlog. They do not explain the median of 6 ms, since goroutines also wait outside them.
A run with the collector off was meant as a bound, but its generator stalled for 285 ms.

**Wrong guesses.** Assists and idle workers take nothing that matters. And checks were not the main allocator: three quarters of the node's 200 MB/s came from writes. After [checks stopped allocating](single-check-cost.md) and the streams' stacks were
gone, a mark phase still took 51 and 52 ms. It follows the 3,300 connections, whose objects are each a cache miss. The runtime has no setting for the workers' quarter of the processors.

### A headroom that follows the load

This design lost. It is the commit "Grow a node's heap headroom while collections take much of the time". To collect less often, after each cycle a node computes the headroom with which mark phases would have taken 0.5% of the time. It stays between `heap_headroom` and four times that, and below a sixteenth of the memory limit.

| Option | Verdict |
|---|---|
| A default of 1 GiB | Every node would grow to it, also a quiet one. |
| No upper bound | A bulk load would take gigabytes. |
| Touching the new pages in advance | Not built. They would stay resident if the load ended, and the runtime would not know of them. |

These runs compare it with the same program at a fixed 256 MiB, under the fleet load with 200,000 varied tokens. No answer was wrong.

| Machine and load | Measure | Fixed | Growing |
|---|---|---|---|
| Shared Xeon, 150,000 checks/s for 14 s, one pair | p99, ms | 13.2 | 10.6 |
| | Median of the seconds' p99s, ms | 12.3 | 8.8 |
| AMD EPYC, 180,000 checks/s for 22 s, three alternating runs | p99, ms | Timeout; 58; 37 | 87; 21; 36 |
| | Median of the seconds' p99s, ms | Over 1,000; 13.7; 15.2 | 20.1; 9.8; 20.2 |
| | Seconds for which the vCPUs waited for the host | 263; 42; 85 | 103; 42; 72 |
| | A node's resident memory, MB | 730; 650; 660 | 1,300; 1,270; 1,340 |

In two more runs at 150,000 checks/s, the nodes had different variants. In 25 s, those with a fixed headroom collected 10, 11 and 10 times, and the others 2, 3 and 3 times. Other work saturated that machine, so the
waits of the nodes' input followed their cores and not their variant: the p99 was 24, 89 and 12 ms against 12, 44 and 69.

**The gain in latency is not established.** The EPYC machine's host was overloaded in every run, and the generator's own lag had a p99 of 5 ms or more. The first pair had a lag of 2.1 against 0.9 ms. What is established is the cost, the number of collections, and the
trace above, which shows what each collection does.

This moves collections out of the p99, not out of the p99.9, and it costs a busy node up to 768 MiB. A run of a few seconds now contains one collection or none, so it says little about them.

A later comparison ran on a 32-vCPU AMD EPYC virtual machine without other work: three alternating runs of 20 s after 8 s of warm-up, with 150,000 checks and 5,000 writes per second.

| Measure | Fixed | Growing |
|---|---|---|
| Check p99, ms | 5.6; 13.1; 12.4 | 20.4; 35.1; 21.2 |
| Median of the seconds' p99s, ms | 5.0; 5.5; 4.8 | 8.9; 7.0; 6.1 |
| Revocation p99, ms | 9.9; 12.3; 10.4 | 15.0; 14.8; 13.4 |
| The servers' cores | 12.3; 12.5; 12.4 | 12.3; 12.1; 12.1 |
| A node's resident memory, MB | 720; 720; 716 | 1,306; 1,369; 1,498 |
| The generator's lag p99, ms | 0.5; 6.4; 5.5 | 13.4; 26.2; 7.2 |
| Seconds for which the vCPUs waited for the host | 8; 13; 2 | 35; 32; 3 |

The growing headroom saved at most 2% of the CPU, doubled the memory, and had the worse p99 in every pair. The host disturbed its runs more, so it is not shown to be slower either. It was removed.

### Huge pages

Only the first `heap_headroom` bytes had huge pages, which was half of a node's heap. A cache miss takes [twice as long](single-check-cost.md#roofline) without them. The three nodes of one run got different variants, which were exchanged in the next run.
The load was 120,000 checks and 4,000 writes per second, and cells are milliseconds of CPU per second.

| Variant | Resident huge pages | With writes | Without |
|---|---|---|---|
| The headroom only | 280 MB | 2,948; 2,809; 2,947; 3,244; 3,059 | 1,916; 1,900; 1,899; 1,999; 1,984 |
| The heap that the runtime retains | 420 to 540 MB | 2,846; 2,818; 2,756; 3,167; 3,147; 2,972 | 1,773; 1,781; 1,950; 1,831; 1,852; 2,021 |
| None, by accident | 28 MB | 3,542 | 2,195 |

Within each run, the second variant needed 2 to 6% less with writes. Without them it needed 7 to 8% less in two runs and 2 to 3% more in two, so the nodes differ too. The first two runs had a simpler estimate of the heap's size.

The process now maps its largest heap at the start, because a new mapping loses the advice. Ten times a second it moves the end of the advice to an eighth beyond what the runtime retains. So the kernel cannot refill memory that was returned after a burst.

**The accident** was an old defect. If the one large allocation started in a page that the runtime had used before, the runtime cleared all of it, on small pages, before the advice. That happened in 7 of 200 starts of a test program,
and cost that node 15% more CPU for as long as it ran. With allocations of 4 MiB it happened in none of 300.

The commit "Experiment: collapse resident memory and remap the program into huge pages" also covered the runtime's metadata and Pebble's C heap, and saved about 15% of the user time in one run. But one `MADV_COLLAPSE` took up to 13 ms, during which other threads' page faults
would wait. Remapping the program added nothing clear, because this kernel already maps its file with huge pages. In a build with cgo, Pebble's cache and memtables remain on small pages. Releases have no cgo, and keep them in the Go heap.
