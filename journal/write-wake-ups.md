# The wake-ups of a write

## Problem

After the [shared links](shared-links.md), a write still cost 700 to 800 µs of gateway and store CPU at 6,000/s, against 270 at the peak rate and a target of 350.
The goal was to remove every goroutine hand-off that the profile showed.

Two kinds of AMD EPYC virtual machine gave the figures. On those with 8 vCPUs, the cluster and the generator take most of the cores, so only CPU is comparable, and runs of one binary
differ by up to 15%. The one with 32 vCPUs was otherwise idle.

```sh
GOMAXPROCS=6 tessaly bench write --check-rate 0 --no-vault --tokens 100000 --accounts 10000 --warm-up 3s --duration 4s   # 8 vCPUs
tessaly bench check --tokens 600000 --warm-up 5s --duration 5s                                                           # 32 vCPUs
```

## Where the CPU goes

`perf` with kernel stacks on one node, before the changes. It made 11,500 context switches and 78,000 system calls per second, half of them `clock_gettime`.

| Part | Share |
|---|---|
| Link readers and rounds: Raft, evaluation (7%), the validity stream, their socket calls | 36% |
| The gateway's goroutine per write, with compression (5%) | 15% |
| The scheduler | 14% |
| The log (`pwrite` 4.5%); the callers' sockets and decoding | 9% each |
| Pebble: memtable, flushes, blob files | 6% |
| The vault's feed; timers; stack growth | 2.6, 2 and 1.4% |

Across those, the kernel takes 32%, allocation 8%, copying 3%, the clock calls 1.3% and collection under 1%. No function of the project reaches 0.3%.

**The bottleneck** is the fixed cost of running little work at a time on many cores, on top of per-write work that is itself near the target. Each row changes one thing, on 8 vCPUs:

| Experiment | CPU per write, µs | Beside it |
|---|---|---|
| The peak rate: large batches, warm caches | 264; 287 | 659; 639 |
| `GOMAXPROCS=1`: no wake-up, revocation p50 26 ms | 436; 429 | 692; 671 |
| Each node confined to one core, `GOMAXPROCS=3`: wake-ups, but no cache line moves; p99 over 50 ms | 465; 470 | 637; 647 |
| The same with two cores | 613; 598 | 637; 647 |
| One shard, and so one leader | 501; 515; 429 | 653; 685; 627 |
| Three shards | 647; 624 | 692; 671 |
| Rounds 1 ms apart; 5 ms apart | 756; 727 and 624; 586 | 692; 671 |

So no scheduling reaches 350 µs. It would take a single leader on a single core, and a third less work per write.

## What changed

- **Callbacks in the gateway.** A write is a list of steps. The connection's reader runs them, and a step that would wait returns `errMustWait` and is repeated on a worker,
  so each rule exists once. The first attempt to reach the leader has no goroutine. The link's reader finishes the write and, as a task, sends the replies of one frame to each caller.
  A message above 64 KiB goes to workers, so that one stream can still use many cores. Coroutines would have kept the blocking code, but cannot be resumed from a locked thread.
- **A [spare follower](spare-follower.md)** shares its log frame.
- **Forwarding.** A write other than a revocation waits up to 1.5 ms for another frame to a busy store, instead of 0.5 ms.
- **Commit notices.** On a quiet link they leave with the release, not 4 ms later in a frame of their own.
- **Aligned tickers.** Periodic work is due on one 20 ms grid per process. A leader's tick went from 50 to 40 ms for that. The appliers stay unaligned, since twelve at once would occupy every processor.
- **A link with a backlog** leaves its tasks to other goroutines. After the loss of a zone on separate machines, one reader had run the whole node.

## Results

Separate runs could not resolve 3%, so an experimental binary changed its variant every second, and the figures are medians of each variant's seconds. Each row undoes one change.

| Undone | 8 vCPUs, 20 s each: cores | 32 vCPUs, 7 s each: cores | Revocation p99, ms | Check p99, ms |
|---|---|---|---|---|
| Nothing | 3.79 | 5.75 | 10.6 | 1.15 |
| Starting writes on the reader | 3.90 | 5.80 | 10.3 | 1.01 |
| Replies as tasks | 3.87 | 6.15 | 10.6 | 1.18 |
| The spare follower | 3.89 | 5.93 | 10.2 | 1.06 |
| The longer forwarding delay (on 32 vCPUs, the aligned tickers too) | 3.91 | 5.85 | 10.3 | 1.02 |
| All of those, and the backlog rule | | 6.52 | 10.4 | 0.92 |
| Nothing, with rounds 1 ms apart and no delay of revocations | | 6.76 | 9.7 | 1.08 |

Two more runs on 32 vCPUs had a busy host. The cycle of 7 s was a mistake there: it is close to the period of the memtable's flushes, which may have fallen on the same variants.
At 300 writes/s beside 9,000 checks/s, no single change moved the cores by more than 2%. Without checks, separate runs gave 1.20 cores against 1.39 before, in the mean of six pairs.

**Check latency.** That run suggested that compressing on the reader delays checks, since it may occupy the only thread that polls. Three more runs, with the variants in random order and 7 s each, did not confirm it:

| | Cores | Revocation p99, ms | Check p99, ms |
|---|---|---|---|
| The reader starts messages up to 64 KiB (chosen) | 5.89; 6.03; 5.89 | 11.2; 11.0; 10.8 | 1.07; 1.39; 1.15 |
| Up to 8 KiB | 6.03; 6.42; 5.93 | 11.3; 11.5; 10.8 | 1.07; 1.32; 1.22 |
| The switches above all off | 6.32; 6.84; 6.56 | 10.2; 10.7; 10.4 | 1.09; 1.26; 1.05 |

So the changes together save 70 to 135 µs per write, and cost about 0.4 ms of revocation p99 and 0.1 ms of check p99. No single one was found to cause that. Fewer awake threads probably notice a frame later.

**Against the first release,** in three alternating runs on 32 vCPUs, with the limit at 8 KiB. Each commit used its own benchmark and client, and no request failed. The low load is
`--tokens 100000 --rate 9000 --write-rate 300 --warm-up 4s --duration 5s`.

| | Target | After | `67ce6ce` |
|---|---|---|---|
| CPU per write at 6,000/s, µs | 350 | 635; 632; 671 | 751; 749; 812 |
| Revocation p99 there, ms | 8 | 11.3; 11.3; 11.5 | 13.2; 12.5; 17.5 |
| Check p99 there, ms | 1 | 1.31; 1.25; 1.44 | 1.36; 1.14; 2.10 |
| Cores at the low load, with the vault | 0.7 | 1.72; 1.82; 1.89 | 1.65; 1.67; 1.80 |
| Revocation p99 there, ms | 8 | 6.9; 7.1; 7.4 | 41.0; 42.2; 41.0 |

The low load costs slightly more than in the first release, which renewed leases less often; the two were not separated. An idle cluster's gateways and stores take 0.35 cores, and 300 writes/s about 0.55 more. The rest is mostly checks that arrive
one at a time, each with a wake-up, a read and a write. For revocations at 6,000/s, even rounds 1 ms apart leave 9.7 ms, for a core more: four crossings between zones and an fsync already take 5.8 ms at the median of a quiet cluster.

## What did not help

**One event loop per node.** The runtime's poller starts a thread for each descriptor that became ready while it was busy, which caused a third of the futex wake-ups. So one goroutine read all
links and timers from an epoll instance of its own, and another started only after 2 ms without a wait. On 8 vCPUs that saved 51 µs in the mean of six pairs, and it nearly landed. On 32 vCPUs, at the standard load:

| | CPU per write, µs | Revocation p50, ms | Revocation p99, ms | Check p99, ms |
|---|---|---|---|---|
| Before all changes | 719; 679; 725 | 7.6; 7.4; 7.5 | 10.5; 10.4; 10.9 | 1.12; 1.04; 1.05 |
| The other changes | 618; 647; 584 | 7.7; 7.8; 7.5 | 11.3; 11.8; 10.7 | 1.23; 1.30; 0.99 |
| With the loop | 606; 593; 629 | 8.3; 8.3; 8.4 | 12.4; 12.5; 12.9 | 1.51; 1.51; 1.61 |

The loop was busy for up to two thirds of the time, so frames queued. The commit "Read all shared links and timers in one event loop" has the code.

| Also tried, on 8 vCPUs | CPU per write, µs | Beside it | Verdict |
|---|---|---|---|
| The loop blocks in `epoll_wait` on its thread | 621; 610 | 616; 582 | No gain |
| The loop writes the log itself, which bounds what asynchronous I/O could save in wake-ups | 631, mean of six | 624 | No gain |
| Huge pages for the program's text, by `MADV_COLLAPSE` | 714; 702 | 692; 671 | No gain, although the collapse succeeds |
| Profile-guided optimization, from a varied load | 590; 585; 599 and 763; 730; 716 | 605; 591; 616 and 797; 712; 727 | 2%, and none at the peak. It takes 4 more minutes of CPU per cold build |
| Gateways and stores in separate processes | 728; 728; 729 and 832; 830; 817 | The same six | 16% more, so one process stays the default |

Not built: all leaders on one store below some rate. It would save up to a quarter, but that store's failure would then take every shard's leader.
A faster DEFLATE encoder, one clock call per write, and a leader that does not hash its entries twice were estimated at 1 to 2% each.

## Raw system calls between nodes

`nonblocking` reads and writes sockets without telling the scheduler. The nodes have no hand-written codec: their messages use generated code. With ordinary calls, separate runs on 8 vCPUs cost
612 against 601 µs per write at 6,000/s, and 1.32 against 1.20 cores at 300/s, where five of six pairs were higher. Switched every second within a run, they made no difference at 6,000/s, nor at 300/s beside 9,000 checks/s. So they
help only a process that is otherwise idle, probably because an ordinary call wakes the runtime's monitor thread. They stay for that.
