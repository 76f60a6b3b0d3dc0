# Where the time goes at full size

## Questions

Thirty million tokens on six gateways, nine stores and twelve vault nodes need more cores and disks than one machine has, and loopback hides the price of a packet.

1. At the standard rates, how far is a check from two bare round trips, and which stage has the difference?
2. What do the stores spend their cores on, per packet and per wake-up?
3. After the changes that those answers lead to, what has changed on the same machines?

## Method

Each of three zones had two gateways of 8 vCPUs, three stores of 6, four vault nodes of 2 and a generator of 8, on AMD EPYC virtual machines. The cluster had 24 shards, six voters and default settings.
It held 2 million accounts and 30 million varied tokens, loaded without documents in 172 s. The standard load ran three times for 30 s. A user-space tunnel carries the machines' traffic on their own cores,
and the hosts withhold CPU time ("steal"), so these are not the latencies of a real network.

```sh
worker="--config client.toml --state-file dataset.json --worker-index $I --worker-count 3 --zone $ZONE"
tessaly bench load $worker --dataset varied
tessaly bench check $worker --duration 30s --start-at $T --vault-config vault-client.toml --json
```

**The limit** of a check is two bare round trips: from the caller to a gateway, and from there to a store of another zone. During each run, every generator and gateway sent 100 TCP messages a second
to an echo on such a machine. The limit's percentiles are those of the sum of one random sample of each. CPU time is from `/proc`, and the stages from the gateways' histograms.

## Before the changes

Commit 38a3b843. No answer was wrong, and no request failed.

| Milliseconds | p50 | p99 |
|---|---|---|
| Check | 10.4; 8.5; 11.5 | 75; 67; 74 |
| The limit | 6.6; 5.7; 7.8 | 61; 50; 34 |
| Check over the limit | 1.6; 1.5; 1.5 | 1.2; 1.4; 2.2 |
| Revocation | 16.1; 14.4; 16.6 | 58; 40; 71 |

| Mean time of a check in its gateway, ms | Until its round starts | The round | From there to the answer | Bare round trip, p50 |
|---|---|---|---|---|
| The gateway with the least steal, 0.1 to 0.4 cores | 0.4 to 0.5 | 3.5 to 4.0 | 0.6 to 0.9 | 2.3 to 2.7 |
| The one with the most, 3.7 to 4.3 cores | 1.2 to 1.4 | 11.7 to 15.5 | 2.2 to 4.1 | 8.8 to 12.4 |

**The slowest checks were those of a slower machine.** In the second run, the generator of that gateway's zone had a p99 of 82 ms, and the two others 18 and 23 ms.

| Mean cores of one machine | Computing | System calls | Tunnel and interrupts | Waiting for the disk | Steal | Idle | Threads that wait for a core | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|
| Gateway, of 8 | 0.7 to 0.8 | 0.4 | 1.0 to 1.1 | 0 | 1.0 to 1.5 | 4.2 to 4.8 | 0.4 to 0.6 | 18 |
| Store, of 6 | 1.1 to 1.3 | 0.5 to 0.6 | 1.0 to 1.1 | 0.1 | 0.9 to 1.1 | 1.9 to 2.0 | 1.5 to 1.7 | 24 to 26 |
| Vault node, of 2 | 0.1 to 0.2 | 0.1 | 0.1 | 0 | 0.2 to 0.3 | 1.4 to 1.5 | 0.1 to 0.2 | 5 |

Gateways and stores used 21.5, 23.4 and 22.2 cores, and 3.4 without any load. Three nodes on one machine use 9.3 for the same rates. These counts and shares are from `perf` during the third run:

| Per second | Socket writes | Reads | `clock_gettime` | `epoll_pwait` | `timerfd_settime` | `futex` | Context switches |
|---|---|---|---|---|---|---|---|
| A store | 13,800 | 12,400 | 57,600 | 7,200 | 5,500 | 4,400 | 10,600 |
| A gateway | 11,400 | 12,800 | 26,500 | 8,300 | 5,700 | 7,100 | 9,300 |

| Share of the CPU | Two stores | A gateway |
|---|---|---|
| The links' readers: Raft and evaluation, or the validity stream | 25%; 28% | 24% |
| Pebble's compactions | 24%; 21% | |
| The event loop: checks and probes | 11%; 11% | 44% |
| The scheduler | 10%; 11% | 22% |
| The log; applying | 5% and 3%; 6% and 3% | |

So the machines were neither busy nor waiting for their disks. They paid for many small messages and wake-ups, and the stores for compactions that a benchmark with a few hundred thousand tokens never starts.
Shards changed their leader 259 times in the ten minutes after their first election, without a fault.

## After the changes

Two clusters on the same 30 machines each held the full data, one with 61c3ceb4 and one with eec1f1b3. They took turns, each restarted 40 s before its run, and both had eec1f1b3's generator.
**These machines had about twice the steal of the first ones**, so compare the columns, and not this table with the one above. No answer was wrong.

| Milliseconds | 61c3ceb4 | eec1f1b3 | Target |
|---|---|---|---|
| Check p50 | 38; 26; 25 | 29; 21; 19 | |
| Its limit | 13; 16; 15 | 10; 12; 10 | |
| p50 over the limit | 2.9; 1.6; 1.7 | 2.9; 1.8; 1.9 | 1.15 |
| Check p99 | 561; 181; 87 | 782; 110; 91 | |
| Its limit | 116; 75; 65 | 79; 55; 53 | |
| p99 over the limit | 4.8; 2.4; 1.3 | 9.9; 2.0; 1.7 | 1.25 |
| Revocation p50 | 45; 30; 37 | 34; 22; 24 | |
| Revocation p99 | 346; 180; 156 | 557; 108; 152 | |
| Failed checks, of 5.4 million | 20,470; 0; 0 | 1,200; 0; 0 | 54 |
| Gateway and store cores | 23.2; 22.9; 23.2 | 18.2; 19.5; 18.5 | 14 |
| Mean wait for a round to start | 0.7; 0.9; 0.7 | 3.0; 2.8; 2.4 | |
| Mean duration of a round | 10.7; 13.0; 10.0 | 9.8; 9.9; 7.8 | |
| Loading the tokens, s, once | 220 | 146 | |

In the first pair, a generator's machine lost over five of its eight cores, and its own lag was more than half of the p99.

| Mean cores of one machine, eec1f1b3 | Computing | System calls | Tunnel and interrupts | Waiting for the disk | Steal | Idle | Threads that wait for a core | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|
| Gateway, of 8 | 0.6 to 0.7 | 0.3 | 0.9 | 0 | 1.1 to 1.8 | 4.2 to 5.0 | 0.2 to 0.3 | 15 to 16 |
| Store, of 6 | 0.9 to 1.0 | 0.5 to 0.6 | 0.6 to 0.8 | 0.1 | 1.5 to 1.7 | 2.0 to 2.1 | 1.3 to 1.4 | 22 to 23 |

A store made 21,000 system calls a second, against 108,000 on the first machines. Compactions had 5 and 11% of two stores' CPU.
An earlier commit, dd24c7b7, used 17.1 to 17.6 cores on a third set of machines. One of its three runs failed 24,673 checks, while a gateway lost 4.6 cores to its host.

**All three targets are missed.** The cores fell by a fifth. The median fell too, but so did the bare round trips, which share the tunnel with the cluster's packets, so its ratio to the limit did not improve.

## A limit on the spacing of rounds lost

Checks now wait 2 ms longer for their round, because rounds are [half of their duration apart](probe-messages.md#which-stores-and-how-often). The guess was that this traded latency for cores.
So the gateways alternated between that and `maxAdaptiveSpacing` of 1 ms instead of 5, for 25 s each. The constant was the only change.

| Milliseconds | At most 1 ms apart | At most 5 ms, as committed |
|---|---|---|
| Mean wait for a round to start | 1.2; 0.9; 0.9 | 3.3; 3.1; 2.7 |
| Check p50 | 42; 24; 25 | 29; 21; 20 |
| Two bare round trips, p50 | 25; 15; 15 | 15; 12; 12 |
| Check p99 | 195; 103; 136 | 145; 158; 110 |
| Revocation p50 | 59; 32; 38 | 38; 29; 28 |
| Cores | 19.4; 20.3; 19.1 | 18.6; 19.0; 18.7 |
| Failed checks | 12,330; 0; 0 | 0; 20,204; 0 |

The shorter wait lowered the ratio to the limit, but only because the limit rose: the caller's median was worse in all three pairs. The further packets probably slow the tunnel, although the steal also varied. A network with cheap packets may rank the two differently.

## What stands in the way

- **Steal.** Within one run, a check spent 9 ms in the gateway that lost 0.4 cores, and 23 ms in the one that lost 3.6. Callers of these runs did not fail over. The machines cannot resolve a ratio of 1.15.
- **Six voters.** Stores have two thirds of the cores. A third of that is in the links' readers, which run Raft and evaluation, 12% in the scheduler, 8 to 10% in probes and 8% in the log. No single part would close the gap of 4.5 cores,
  and [a quarter fewer frames saved about 1%](frames-per-write.md) on three nodes.
- **The fixed cost.** The idle cluster of 38a3b843 took 3.4 cores, a quarter of the target. It was not measured again.
