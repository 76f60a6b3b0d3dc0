# An overloaded gateway answered a stream's checks only after their timeout

**Found by** a model-run repeat of the load for [the gateway that did not recover](bug-overloaded-gateway-does-not-recover.md), once the barrier path was the default.

**Symptom.** 200 plain gRPC streams sent 450,000 checks/s whatever the answers, to a gateway that could serve about 300,000. After a pause of 2 s it still served that many, but over 90% took more than 2 s, and the latency kept growing.

**Cause.** A stream is read in order, and the gateway slows its callers only by not reading. The stream's window of 1 MiB holds 8 s of such a caller's checks.

**Fix.** While checks are paced, a stream marks the end of its input with an HTTP/2 PING, whose answer queues behind everything that the caller has sent. What still precedes the mark after 1 s is answered as unavailable, without parsing a token.
A pause of either process counts for at most 250 ms, and a stream needs 256 checks between two marks.

Rejected: the caller's send time, which is optional and needs its clock; and the time since the stream was last empty, which would refuse a closed loop with a short queue.
The first two versions refused at nearly the cost of an answer, because the pacer charged for each token and the prefetcher still hashed each.

## Result

Valid answers within 2 s, in thousands per second, over the last 5 s of three alternating runs. Other work kept the load average at 130 to 240 on 32 cores, and the gateway got 0.6 to 0.9 of a core, so this is the shape only.

| Gateway | Before | After |
|---|---|---|
| 1 processor | 0; 0; 0 | 73; 58; 96 |
| 2 processors | 154; 138; 17 | 353; 136; 43 |

The pair with 2 processors is within the noise in two of three runs. With one processor, useful answers resumed 5 to 7 s after the pause, and never did before.
That gateway could not even read and refuse 450,000 checks/s, so many refusals were late. A connection with 100 unary checks/s got almost no answer in time there, before and after: the pacer admits one message per connection in turn.
[Fair turns](#fair-turns-and-shedding-beyond-twice-the-capacity) fixed that later.

**Tests.** `TestOverloadedStreamHasItsExcessRefusedAndTheRestServedInTime`, `TestBacklogIsServedAfterAPauseOrWithoutAnOverload` and `TestInputMarkFollowsWhatTheClientSentBeforeItAnsweredThePing`. A test on processes could only assert speed.

**Cost.** Up to ten PINGs per second on a busy stream. A caller that pipelines more than a busy gateway serves in a second now gets refusals instead of late answers.

## Fair turns, and shedding beyond twice the capacity

The same load, repeated on quiet cores beside one connection with 300 unary checks/s, showed five causes.

| Cause | Fix |
|---|---|
| The pacer had one queue, in which a connection has one message. | Each principal has a queue for single requests, small batches, large batches and refusals, and the waiting queues share a round equally. |
| Each refused message waited for a turn, which cost more than the refusal. | A stream waits once per 200 µs of refusals. |
| A stream was served for 1 s after each mark. What arrived during that and the refusals was then too old to serve. | The serving time shrinks until a mark is reached in 750 ms. |
| A wait in the pacer counted as a pause, so for at most 250 ms. | It counts in full. |
| On three processors the overload queued at the shard's lock. The scheduling delay stayed low, so nothing was paced or shed. | 32 waiters start the pacing. Large batches queue at a lock of their own, so a single check competes with one. |

Valid answers within 2 s, per second, in the second half of single runs of 8 to 20 s. The rows with three processors shared cores with the stores and the generator.

| Processors | Streams × checks per message | Offered | Streams before | After | Unary before | After |
|---|---|---|---|---|---|---|
| 1 | 200 × 20 | 300,000 | 199,000 | 227,000 | 0 | 300 |
| 1 | 200 × 20 | 600,000 | 0 | 169,000 | 0 | 299 |
| 3 | 400 × 100 | 640,000 | 640,000 | 637,000 | 300 | 299 |
| 3 | 400 × 100 | 1,200,000 | 5,000 | 882,000 | 0 | 298 |

In the second and fourth rows the old gateway still answered late 4 s after the load's scheduled end.

**Failed.** Delaying the rounds while the lock had over 16 waiters kept unary checks prompt, but cut the capacity from over 640,000 to 570,000. With 128 waiters the unary checks timed out again.

**What remains.** If one message of every stream takes a processor about a second, as with 2,000 streams × 100 or 200 × 2,000, a quarter to a half of the answers are late. The gateway still served 90,000 to 150,000 per second in time, and recovered within 4 s.
Unary checks are never shed, so a caller whose unary checks alone exceed its share must back off.
A later run with one processor confirmed both, once each. At 1,200,000 checks/s, 200 streams got no late answer. At 900,000, 14% of the checks of 2,000 streams were served late, after up to 4.5 s. At 90,000 unary checks/s, most took over 2 s, and none was refused.
`TestStreamIsNotServedLateAmongThousandsOfOthers` and `TestExcessOfSingleChecksLeavesThePacerBeforeItsTimeout` are marked as expected to fail. No fix was tried.

**Tests.** `TestConnectionWithSingleChecksGetsItsShareOfAnOverloadedGateway`, `TestStreamIsServedInTimeAlthoughRefusalsOrTurnsTakeLong`, `TestPacingStartsWhenChecksQueueForALock` and `TestOnlyOneBatchQueuesForTheCallersLock`.

**Cost.** A third lock for a batch's waiting check. Once a stream has had refusals, they continue until its queue is below 750 ms.

## Leases on a saturated host

A store gives no lease to a gateway that keeps answering late, since every write would wait for it. That is unchanged, and now leaves the gateway on the default path. `TestGatewayIsReplacedUnderLoad` runs in both modes.
With leases it asserts those of every gateway, at the start and under load. That held in 10 of 10 runs with the race detector on a saturated machine, but nothing removed the cause of its earlier failures, so it stays marked.
