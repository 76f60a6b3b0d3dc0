# Ten times the traffic on nine machines

## Problem

The target is 1.8 million checks/s and 60,000 small writes/s on nine machines of 8 vCPUs, the vault's three included. The first release needed [fifteen](separate-machines.md#ten-times-the-traffic).
The machines are those of that entry, with their clocks stepped to within about 2 ms. Six generators of 6 vCPUs each used one gateway. Latencies are in milliseconds.

```sh
tessaly bench check --config client.toml --state-file dataset.json --worker-index $I --worker-count 6 --endpoint $GATEWAY \
    --start-at $T --rate 1800000 --write-rate 60000 --document-bytes 0
```

The first attempt had 24 shards, 3 million tokens and one run of 12 s per layout:

| Layout, besides the vault | Checks/s | Leases held | Process cores | Bare round trip p50 / p99 |
|---|---|---|---|---|
| 3 gateways, 3 stores | 1,492,639 | 100%, 100%, 72% | Gateways 3.8 to 4.5, stores 2.9 | 3.8 / 32 |
| 6 of both roles | 1,435,125 | 57 to 87% | 4.3 to 4.7 | 4.0 / 14 |

## The bottleneck was a probation

In the first layout, two gateways answered their 600,000 checks/s throughout. The third did too, for four seconds, until one store put it on probation. With 8 of 24 leases missing it answered 250,000 per second,
on as many cores as before. It was then later still, so the probation never ended.

One gateway of 8 vCPUs with 600,000 checks/s and 20,000 writes/s isolates that. It needs 3.6 cores with its leases. With `--path barrier` it answered 339,000 per second on 4.4 cores.
A trace showed a convoy at the lock of the admin token's shard: every write waits there on a goroutine of its own, every waiting batch took a shard's exclusive lock for each of its tokens, and the probes' replies queued behind them.

| Change | Result, one run of 8 s each |
|---|---|
| One goroutine at a time takes the lock for all waiting queries, together with the next change | Worse: 275,000 checks/s, and 50,162 writes timed out. The convoy had been the only backpressure, and without it the readers of pings and probes starved. The commit "Queue the queries that wait for a shard's lock" has the code. |
| A batch requests each shard's proof once | 434,000 checks/s on the barrier path. Kept, but not enough. |
| Lateness is judged against the store's commit latency | Rejected on paper: that is about the four medians which are tolerated already. |
| **A gateway above 25,000 checks/s per core is late only if it misses a whole ping round** | Kept. Such a gateway may delay writes by up to 40 ms, where it used to fail half of its checks. |
| A client's batches are an eighth of the gateway's latency apart, instead of 150 µs | In three alternating pairs the gateway's machine received 48, 44 and 35 thousand segments per second instead of 55, 62 and 67, and was 58, 60 and 62% busy instead of 56, 65 and 65%. Its check p99 followed the steal time (31 and 73 against 35 and 28). Kept; it changes nothing below a latency of 1.2 ms. |

The gateway's process CPU time would be the direct measure of "busy", but would make the simulation's replay inexact. The check rate also is what the barrier path's cost follows.

The barrier path still costs about twice the lease path, so a gateway at this load cannot absorb the loss of its leases for long.

## Result

Commit `59fc9a8`, 24 shards and the default configuration, apart from the profiler's endpoint. Both layouts have 3 stores and 3 vault nodes. No answer was wrong.

| Machines | Tokens, seconds | Checks/s | Writes/s | Failed checks; writes | Check p50 / p99 | Check p99 at the healthy gateways | Bare round trip p50 / p99 | Vault lag p99, s |
|---|---|---|---|---|---|---|---|---|
| 9: three gateways | 30 million, 60 | 1,477,267 | 53,104 | 18%; 12% | 23 / timeout | 68 to 106 | 5.2 / 17 | 0.65 |
| | The same | 1,393,555 | 50,185 | 23%; 16% | 8.5 / timeout | 14 to 36 | 3.4 / 15 | 0.66 |
| | The same | 1,319,759 | 51,343 | 27%; 15% | 13 / timeout | 35 to 46 | 3.5 / 15 | 0.70 |
| | 30 million, 35, profiled | 1,794,260 | 59,985 | 0.3%; 0 | 12 / 467 | | 2.9 / 20 | 0.72 |
| 10: four gateways | 6 million, 35 | 1,430,354 | 50,927 | 21%; 15% | 7.9 / timeout | 18 to 44 | 4.1 / 16 | 1.5 |
| | The same | 1,443,024 | 53,055 | 20%; 11% | 6.6 / timeout | 21 to 31 | 3.4 / 20 | 0.65 |
| | The same | 1,428,507 | 53,921 | 21%; 10% | 7.2 / timeout | 20 to 33 | 3.2 / 13 | 0.65 |
| | 6 million, 30, profiled, offered 2 million | **2,000,171** | 59,973 | **0; 0** | 8.1 / 45 | | 3.2 / 14 | 0.65 |

**The target is missed, and no layout held in three runs.** The CPU time suffices. On nine machines a healthy gateway used 3.7 to 4.4 cores, a store 2.7 to 4.2 and a vault node 1.3 to 2.2, and two of the three gateways answered all
of their 600,000 checks/s in the three long runs. Every failure of the six unprofiled runs was at one gateway, always on the same machine, which lost 4 to 17% of its time to its host. The generators do not fail over.

That gateway **collapses**. It answers its full rate for 1 to 28 s, then misses the leases of one store, and from then on answers about 100,000 checks/s on 5 cores, until the writes stop. Its validity stream falls behind until the
inbox's 16 MiB end it, and writes take up to 47 s. So tolerating a busy gateway's lateness removed one trigger, but not the instability. Three things probably sustain it:

- Every update, grant and probe reply passes over all waiters of its shard under the exclusive lock, and the waiters grow with the stream's lag. That pass was 12% of a profile of the overloaded barrier path above.
- Each write and each batch that waits for its admin token takes a goroutine, and the stream's reader competes with them all.
- A collapsed gateway answers too few checks to count as busy.

This is not isolated, because the gateway did not collapse in the two runs in which it was profiled. Its steal time at their start was 0 and 5%, but the profiler's signals may also have had an effect.
The next design should keep the waiters ordered by what they wait for, so that a message costs only those that it answers, and should stop reading callers' streams while a validity stream has a backlog.
