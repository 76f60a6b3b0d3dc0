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
