# Admission of batches

## Problem

[An overload of batches](bug-batch-overload-collapses-goodput.md) timed out instead of being refused. The size of a request says little about its work:

| Operation | Request | Work |
|---|---|---|
| Update or disable of an account | 30 bytes | Rewrites its scopes, up to 16 KiB |
| Update or rotation of a token | 60 bytes | Rewrites its lists, up to 20 KiB. A rotation copies a document of up to 1 MiB. |
| Delete or revocation | 60 bytes | Reads the account's scopes and the token's lists |
| Revocation by SHA-256 | 70 bytes | A tombstone, a row on every shard, and a pass over the gateway's index |
| Import | 100 bytes | Three steps, on two shards |

## Options

Only the chosen ones were built. The others were rejected by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Count operations in each shard's limit on a standing queue | Each shard would refuse on its own, after the gateway has prepared the batch. Nearly every batch would commit in part, and be sent again as a whole. |
| A fixed limit on operations | The same 5,000 operations take 15 ms or 500 ms. |
| A weight for each kind of operation | Only the leader knows the stored rows. Weights remain for the steps that the gateway itself adds. |
| **A limit that follows the latency, before any work** | Chosen, in the gateway and in the Go client. |
| **Oldest batch first, and a refusal at the leader** | Chosen as well, because any number of gateways may each have two batches in progress. |
| Hold batches back by the applier's lag | A constant delay of the applier would stop them most of the time, although it keeps up. |
| **Hold them back by unapplied bytes** | Chosen. Those are what the batches have written, whatever they asked for. |

By Little's law, a batch that took *L* with *F* operations in progress shows a throughput of *F/L*. The limit moves toward that throughput times a
target latency. The gateway's target is 750 ms, because a store's pacer delays a batch by up to 500 ms whatever the limit is.

A refusal comes after a wait, and not on arrival. A caller that repeats at once would otherwise use up the CPU. For the same reason the Go client
takes its turn before it generates the batch's tokens.

The limit of the apply queue lets each shard keep one proposal of each priority in flight. So no flood of one priority starves another, and
a leader is woken by its own applier. A leader that holds requests back counts as [blocked](blocked-leaders.md) once its applier has
made no progress for 2 s.

## Stopped and slow shards

An independent model-run test found that the first version took a stopped shard for an overload. Two batches that waited for it filled the limit. The Go client then
refused batches of revocations unsent, which left 11,040 tokens on healthy shards valid, and a gateway refused another principal's 40 revocations.

The client now limits no revocations, and releases a batch's share at its first unknown outcome. At the gateway, a principal with nothing in progress passes a full limit,
and batches of revocations stop counting while a shard is silent. Other batches do not, because a leader that waits for its applier is silent too.
The tests are `TestClientHoldsNoBatchOfRevocationsBack`, `TestOwnerWithNothingInProgressPassesAFullLimiter` and `TestStalledShardMakesNoBatchOfRevocationsWait`.

With an fsync delay of 500 ms, the same test saw 10 of 16 concurrent batches fail unsent, which the release committed in 2.6 s. A target of three times the latency of the last
batch that started alone still failed 7 of 16, because the limit grows only once per latency. So an idle limiter now admits 80,000 operations before its first result, and leaves expensive
ones to the leaders' refusal (`TestLatencyThatDoesNotDependOnTheLoadRefusesNoBurst`). The target is twice that latency, within bounds. The lowest recent latency was not used, because it
rises with the limit during an overload.

## Callers that do not back off

The first version took its turn after the request was decoded. That sufficed for the Go client only. With 200 callers that repeat at once:

| Interface | Version | Operations/s (with 4 callers) | Refusals/s | Unknown | New terms |
|---|---|---|---|---|---|
| gRPC | Before | 118,000 (236,000) | 2,280 | 114 | 4 |
| | Turn after the decoding | 176,000 | 1,800 | 9 | 6 |
| | Turn before it | 161,000 (184,000) | 195 | 0 | 0 |
| JSON | Before | 0 (121,000) | 190 | 271 | 4 |
| | Turn before the decoding, three runs | 85,000 to 137,000 (109,000) | 200 | 0 | 3 to 6 |
| | Also a third of the cores each for decoding and encoding, and paced reading; six runs | 70,000 to 127,000 (92,000) | 70 to 220 | 0 | 0 |

Decoded batches had filled the memory budget, whose refusals are immediate. The turn now precedes the decoding, with a cost that is estimated from the first operation.
An exact count was tried first, and dropped because it scans every refused body. Only [bodies below 32 KiB](bug-undecoded-batch-took-the-wrong-turn.md) are counted. A dozen admitted JSON batches still delayed heartbeats, since each computes for several time slices.
Reading 512 KiB of bodies per core and [round](bug-write-flood-causes-elections.md), as in the fastest three of the six runs, made refusals take 2 s at the median and up to 6.7 s. With 4 MiB they take 0.8 s.

With 60 Go clients of one batch each, 20 of 152 outcomes were unknown: a late health check had ended the attempt, and the later ones were refused. Health checks now
start after up to 2 s, and a batch with an unknown attempt is repeated until its timeout. None of 181 was unknown then.

## Measurements

Three nodes with `GOMAXPROCS=2` share five cores, with 12 shards and no vault. The callers have a sixth core and are a closed loop. Another process sends
20 revocations, writes, reads and checks a second. Each row is one run of 13 to 23 s on a machine with a load average of 50 to 125, so the
rates vary by half between runs. The counts do not depend on that.

| Concurrent batches | Build | Confirmed operations/s | Confirmed, refused, unknown | Slowest revocation, ms | Failed reads, checks | New terms |
|---|---|---|---|---|---|---|
| 4 of 10,000 issuances | Before | 155,000 | 155, 0, 0 | 210 | 0, 0 | 0 |
| | After | 258,000 | 258, 0, 0 | 135 | 0, 0 | 0 |
| 200 of them | Before | 63,000 | 94, 0, 237 | 6,172 | 19, 0 | 8 |
| | After | 239,000 | 359, 660, 0 | 325 | 0, 0 | 0 |
| 16 of 5,000 disables with the longest scope lists | Before | 8,000 | 16, 0, 0 | 2,204 | 0, 0 | 1 |
| | After | 10,000 | 20, 25, 0 | 296 | 0, 0 | 0 |
| 200 of 10,000 revocations | Before | 215,000 | 258, 0, 98 | 3,850 | 0, 12 | 8 |
| | After | 412,000 | 535, 0, 0 | 793 | 0, 0 | 0 |
| 40 of 4,000 revocations by SHA-256 | Before | 0 | 0, 0, 40 | 1,848 | 0, 0 | 6 |
| | After | 10,500 | 34, 289, 0 | 135 | 0, 0 | 0 |

On an idle machine with 32 cores, three alternating runs each: `bench load` of 200,000 accounts and 3 million tokens took 8.7 to 10.5 s before, and 8.4 to 9.1 s after. Under the standard load, `bench restore` deleted 49,800 accounts a second with both, of 50,000 offered. A later run of 200 gRPC callers, at a load average of 82, had 3 new terms. Since the Go client no longer limits revocations, 40 batches of revocations by SHA-256 confirm 5,600 to 6,800 a second instead of 10,500, and 2 to 4 of about 45 end with an unknown outcome.
