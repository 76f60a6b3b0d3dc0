# One barrier per gateway

## Problem

With default settings, 10,000 connections got 106,000 to 128,000 of 180,000 checks/s. An earlier model-run profile, not repeated here, found a lock and not the CPU: 79 of 150 goroutines waited for the
shard of the callers' admin token. Each check took that lock three times before its probe, and the reply then looked up every waiter under the write lock. A probe also named every shard, so its cost grew with their number.

## Earlier prototypes

These were model-run, on 12 cores of a shared machine, and were not repeated. Cells are µs per check and p50 in ms.

| Change | Batched | Fleet |
|---|---|---|
| None | 24.8, 3.50 | 102, 3.38 |
| One barrier, one probe per store | 21.0, 3.33 | 77, 3.18 |
| Rounds 100 µs apart instead of 500, alone | 28.7, 3.68 | |
| Both | 21.2, 3.06 | |
| Also answering on the reply's reader | 21.7, 3.07 | |
| Also probing only one remote store | 17.1, 3.04 | |
| A poller that reads once per round, alone | | 106, 4.48 |

That barrier was not safe: for a shard that had not changed, it skipped the refusals of rule 14, incarnations and the reply's time.
Nothing below one round trip exists without a clock. A gateway that has heard nothing since a check arrived cannot tell that from being cut off while a revocation was acknowledged.

## Design

- **The barrier decides only when a request is tried.** The shard's holder still decides whether it may be answered, from the same rules as before. A bug in the barrier therefore costs time, not a wrong answer.
  The alternative, a barrier whose completion is itself the proof, would have needed a second copy of rules 13 and 14.
- A request is parked for at most two ticks. Timeouts, refusals and principals' shares stay at the shards, which is also the path when one shard has no quorum.
- A store keeps each shard's last probe. A round is a number, and the response lists the replies that changed. The holder keeps each store's last reply, and one atomic time per store says through which round all of them hold.
  A response therefore touches only the shards that it lists.
- A store that returns no round number gets every probe in every request, so no format level is needed, and either side may be upgraded first.

## Marking the changed shards

The first version compared every shard's state in every round, because one forgotten mark would give a stale answer. That took five locks and a clock reading per shard. The replica's mutex now increases a counter
on **every acquisition**, before the critical section, so no Raft code can change or acknowledge anything unmarked, and nobody has to remember a call. Marking at the unlock would be too late for a message that is sent under the lock.
Ticks mark a shard in vain, which costs one comparison. The publisher marks a release. Epochs, contradictions and the topology's age are one version number per round, and a refusal is evaluated again in every round, so its end needs no mark.
A round still compares one word per shard, eight to a cache line. A list of changes per stream would avoid that, and cost a write per stream for each change.

Probes were at first replaced at every tick at which the base had moved, which also grew with the shards. They are now replaced after 128 changes, or after a refusal.

## Which stores a round asks

At 60,000 batched checks/s on one gateway, probes took about 6.5 of 17 µs: four writes, four reads and four wake-ups per round. Look-ups took 2 µs, and an idle cluster's 0.3 cores another 5.

| Option | Result |
|---|---|
| Both other zones in every round | The baseline below |
| One fixed zone, with a timer for the other | Not built. A stall of that zone costs the timer's delay, and the timer costs a wake-up per round. |
| **The two zones in turn** | Chosen. The next round is the hedge, and needs no timer. Rare rounds still go to all, and no round relies on a slower zone. |
| Also 300 µs per message instead of 100 | 0.3 µs less, and 0.2 ms more at the median in two runs of three. Rejected. |

## Measurements

The standard rates with varied data and the vault, on a quiet machine of 32 cores, with 200,000 tokens for 4 s. Cells have three alternating runs, of which the first had a busier host. No answer was wrong or failed.
The later rows include the [event loop](event-loops.md), so only the differences among them belong to one change.

| | CPU per check, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before | 26.3, 25.7, 25.8 | 3.74, 3.57, 3.58 | 9.9, 7.6, 8.0 |
| One barrier | 15.4, 15.7, 15.1 | 4.00, 3.54, 3.55 | 9.9, 8.7, 8.0 |
| Zones in turn | 13.2, 13.1, 12.6 | 4.38, 3.49, 3.49 | 10.7, 7.7, 7.5 |
| 300 µs per message | 13.3, 12.6, 12.5 | 3.76, 3.69, 3.69 | 9.7, 8.3, 7.9 |

All 180,000 checks/s of the fleet load were answered, but at 59 to 63 µs each, which beside the writes nearly saturated the servers: p50 was 7 to 54 ms, and p99 46 to 251.

One gateway without writes, on four cores of a busy machine, single runs of 60,000 checks/s:

| | CPU per check, µs | p50, ms |
|---|---|---|
| e4225d2 | 18.8 | 3.52 |
| One barrier, with marks | 17.9 | 2.78 |
| Rounds and responses on the event loop | 17.4, 17.8 | 3.04, 2.94 |
| Zones in turn | 16.0, 16.0 | 2.72, 3.04 |

**A wrong guess:** the barrier alone was expected to lower the CPU at any rate. With 15,000 checks/s on 1,000 connections it raised it from 82 to 93 µs, because rounds were 200 µs apart instead of 500 and served three checks each.

Rounds were 100 µs apart in the runs with both zones or 100 µs per message. The fleet took 61 to 63 µs per check with both zones, and 58 to 59 with zones in turn and rounds 200 µs apart, which became the minimum.

## Where the time goes

**The barrier halved the CPU, but the standard load's latency did not fall**, although it does without writes. A temporary build timed each stage on the quiet machine. Cells are p50, p90 and p99 in µs, at one gateway in the quietest of three runs,
whose checks had a p50 of 3.52 ms and a p99 of 6.56. The other two had 4.0 and 9.0.

| Stage | With 6,000 writes/s | Without writes | Limit |
|---|---|---|---|
| The client holds a batch's first check | 354, 440, 569 | 307, 362, 443 | 0 |
| Waiting for a round to start | 3, 209, 451 | 1, 192, 291 | 0 |
| The round | 2,376, 2,668, 3,117 | 2,249, 2,376, 2,607 | About 2,120 |
| Of that, a store's answer | 14, 60, 249 | 1, 2, 22 | |
| From the round's end to the response | 141, 342, 778 | 57, 128, 348 | About 40 |
| The client's send until its answer | 3,205, 4,124, 5,978 | 2,633, 3,036, 5,083 | About 2,300 |

The gateway's stages add up to 2.5 ms at the median. Another 0.7 ms, and about 2 ms at p99, pass before the gateway reads a batch or after it has written the response. That is twice as long as without writes at the median, and was not divided between the
gateway's wake-up and the generator. Neither the vault nor the documents cause it: p50 and p99 were 3.50 and 6.97 ms without the first, and 3.65 and 6.78 without the second, one run each. Half a percent of the checks meet a pending change, and take 3.6 ms in the gateway at the median.

What is left to try in this path:

- In about 5% of its answers a store waited for a replica's mutex, for 110 µs at the median, and the event loop with it. A log end that is published without the lock would avoid that.
- A store decodes and hashes each uncommitted entry for probes, and again when it commits.
- Cache misses on scope names, of which each shard has its own copy, are about 13% of the CPU at the peak rate. That was 1.4 million checks/s on six cores, at 3.8 µs, in one run in which 7,238 checks failed.

| Three runs each, with that build | CPU per check, µs | Servers' cores | p99, ms |
|---|---|---|---|
| 12 shards | 13.4, 14.3, 12.8 | 9.5, 9.4, 8.6 | 9.1, 9.0, 6.6 |
| 96 shards | 16.8, 16.1, 16.6 | 10.5, 10.5, 10.3 | 14.3, 7.8, 8.6 |

Without writes a store's answer takes 1 to 2 µs at either size. With them it takes 30 µs instead of 14, since more shards change between two rounds. An idle cluster of 96 shards used 0.44 to 0.54 cores instead of 0.32, and its profile showed Raft's ticks and per-shard timers, not probes.
With a zone killed, one run had a p50 of 3.62 ms and a p99 of 7.49, and no failure.

## Gateways times stores

Separate processes on four cores, with 10,000 checks/s per loaded gateway, one run each. Every gateway is a process without a store. These runs preceded the rotation of zones at six stores or more.

| Stores | Loaded gateways | Rounds per second and gateway | Messages per second and gateway |
|---|---|---|---|
| 3 | 1 | 4,035 | 8,119 |
| 6 | 1 | 1,453 | 8,718 |
| 12 | 1 | 773 | 9,278 |
| 24 | 1 | 350 | 8,406 |
| 3 | 3 | 2,186 | 5,110 |
| 6 | 3 | 1,112 | 6,662 |

A gateway's messages level off below 10,000 a second, so the total grows with the gateways alone, and the stores cost latency instead: half a spacing on average. By that rule, 12 stores add 0.4 ms, and 100 stores 3.3 ms.
Thirty gateways send each of 12 stores at most 25,000 messages a second. A stateless aggregator per zone would remove the growth for an extra hop. It was not built, since it would gain less than that hop below about 20 stores.
Stateful relays, an earlier proposal, would also need a recovery protocol.

Where shards have different voters, a round completes at different times. The first rule waited only for the shards whose last answered round was within 0.5 ms of the newest. That confused the rounds' spacing with a delay:
with 12 stores, 17% of the checks were resumed too early and queued at their shards. A round now waits for every shard that is within 10 ms, for at most 0.5 ms by a timer, and 0.6% were.

**One small gateway** used to slow everybody. The stores spaced their rounds by the longest [interval](fan-out.md) of any gateway, and every gateway spaced its probes by the stores'. With 12 stores, an idle gateway of one core raised
the other zones' median check from 1.9 to 17.8 ms in an earlier run. Probes now ignore the interval: 2.4 ms before that gateway's restart, and 2.1 after. Writes still went from 6.5 and 13.2 ms to 29.7 and 32.6.
Without leases, a store now paces only that gateway's stream, and they went from 14.7 and 21.8 ms to 12.9 and 21.8, on a machine whose other load varied.

## Tests

The freshness simulation now has ordered links that break and reopen, and voters that refuse for a while. Its nine mutants of rule 19 are all detected. The rarest, a log that is replaced by one of the same length, needed 433 seeds.
The simulation of whole nodes detects a round that repeats a changed reply, an unmarked log and an unmarked release.

## The timing that was kept

None of these values affects an answer, because the barrier decides only when a check is tried.

- A check moves from the barrier to its shard if that shard cannot prove it, if the shard answers 0.5 ms later than another, or if
  its round is unanswered after 20 to 40 ms.
- The rounds to one store, and a shard's grant requests, are also apart by an eighth of the age of the oldest unanswered one
  above 4 ms, up to 15 ms.
- A round that follows the last one within 0.5 ms of the least spacing omits one of the other zones, in turn. It does not if a
  shard needs that zone for a majority, or if the remaining stores are slower by over 0.3 ms.
