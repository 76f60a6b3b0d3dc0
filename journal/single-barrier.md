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

## Tests

The freshness simulation now has ordered links that break and reopen, and voters that refuse for a while. Its nine mutants of rule 19 are all detected. The rarest, a log that is replaced by one of the same length, needed 433 seeds.

## Measurements

Four cores of a busy machine ran the three nodes and the generator, with 20,000 tokens, for 3 s a run. No answer was wrong or failed.

| 1,000 connections, 15,000 checks/s, three alternating runs | p50, ms | CPU per check, µs |
|---|---|---|
| e4225d2 | 2.90, 2.90, 2.99 | 82, 82, 89 |
| One barrier | 2.70, 2.62, 2.75 | 93, 88, 93 |

The expected fall in CPU did not appear at this rate, where rounds are 200 µs apart instead of 500 and serve three checks each.
