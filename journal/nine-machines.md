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
