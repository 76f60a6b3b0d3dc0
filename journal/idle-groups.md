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

Failover is unchanged. With a zone cut off, the longest write took 229 and 248 ms before, and 187 and 214 ms after.

## Rejected

An earlier model-run prototype, which was not repeated, skipped ticks whenever all peers' reports were recent. It lowered 96 idle shards from 0.70 to 0.45 cores.
By reading, it would be slow to replace a stopped leader on a running store, because its reports name no groups.
