# The cost of idle groups

## Problem

Three idle nodes at f41d7da9 took 0.39 cores with 12 shards and 0.71 with 96. Each figure is one run under `perf`, on four cores of a busy machine:

```sh
tessaly bench write --check-rate 0 --dataset varied --tokens 50000 --accounts 10000 --duration 6s --warm-up 2s --no-core-sets --rate 1 --shards 96
```

At 96 shards, the scheduler and the runtime's monitor thread took 29%, Raft's ticks and received messages 16%, the leaders' goroutines 8%, and log frames 6%.

## Changes

- One goroutine ticks all led shards, and the idle entries of 48 shards are due together, so that they share messages and fsyncs.
- A health report lists the groups that its sender leads or follows, with their terms and commit indexes. That replaces most heartbeats. Raft's own resume when a follower stops listing a group or falls behind.

| Cores of three idle nodes, one run each on the same busy machine | 12 shards | 96 shards |
|---|---|---|
| Before | 0.37 | 0.69 |
| With both changes | 0.29 | 0.42 |

Under load, in three alternating runs on a 32-vCPU AMD EPYC virtual machine. "After" also has the [larger cached rows and the early end of a segment](write-cost-floor.md), which were not timed apart.
The host was busy during the first run of "Before". No answer was wrong, and no request failed.

```sh
tessaly bench check --dataset varied --tokens 200000 --accounts 20000 --warm-up 3s --duration 5s [--shards 96] [--rate 9000 --write-rate 300]
```

| | Before | After |
|---|---|---|
| Cores, 12 shards | 9.43; 9.43; 8.80 | 9.21; 9.31; 8.92 |
| Cores, 96 shards | 10.58; 10.47; 10.25 | 9.87; 10.17; 9.83 |
| Check p99 in ms, 12 shards | 13.1; 7.9; 6.4 | 7.0; 7.6; 6.8 |
| Check p99 in ms, 96 shards | 19.1; 7.3; 6.6 | 6.8; 6.7; 6.6 |
| Cores at a twentieth of the load | 2.97; 2.81; 2.73 | 2.71; 2.85; 2.54 |

So 96 shards cost 7 to 10% more than 12, instead of 11 to 16%. The other differences are within the noise. In a local profile, the largest remaining costs of a shard were its applier, which writes
ten times a second, and its three feeds to the vault. A longer interval would need a higher limit on the apply lag, and was not tried.

Failover is unchanged. With a zone cut off, the longest write took 229 and 248 ms before, and 187 and 214 ms after.

## Rejected

An earlier model-run prototype, which was not repeated, skipped ticks whenever all peers' reports were recent. It lowered 96 idle shards from 0.70 to 0.45 cores.
By reading, it would be slow to replace a stopped leader on a running store, because its reports name no groups.
