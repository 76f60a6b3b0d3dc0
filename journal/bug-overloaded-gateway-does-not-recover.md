# An overloaded gateway did not recover until the writes stopped

**Found by** the model-run benchmark on [nine machines](nine-machines.md#result).

**Symptom.** A gateway of 8 vCPUs that lost its leases above 450,000 checks/s stayed at a fifth of that, while its validity stream fell ever further behind.

## Reproduction

On one machine, the benchmark's Go clients never showed it, at up to a million checks/s or with pauses of the gateway. They use few streams and refuse their own excess. What showed it: 200 plain gRPC streams that send 450,000 checks/s for one shard
whatever the answers, leases off, 3 shards, 8,000 writes/s through another zone, and a pause of the gateway for 2 s.

## Cause

After the pause the voters' reports have a gap, so every check waits for the stream. Each waiting check then made that stream slower, in two ways:

- Every update visited all waiters of its shard, up to 32,768.
- The stream's reader queued for the shard's lock behind every caller, once per update.

A store sends some thousand updates per second. This is how many one shard took with a full queue, in one process on 8 shared cores, in three alternating runs:

| Version | No caller | 16 callers | 500 callers |
|---|---|---|---|
| Before | 2,100 to 2,500 | 880 to 970 | 180 to 290 |
| Waiters in groups | 140,000 to 162,000 | 30,000 to 53,000 | 1,200 to 2,900 |
| And a lock for the callers | 171,000 to 199,000 | 65,000 to 165,000 | 67,000 to 174,000 |

## Fix

Waiters are kept in groups of 128, each with bounds on what its members await, and a message visits only the groups that it can advance. Heaps would be exact, but a waiter awaits up to five things at once.
Callers queue at a lock of their own first, so the stream competes with one of them at a time. The excess stays with the callers, or is refused at the limit on waiters.

A gateway also counts as busy by the checks that it receives, not those that it answers, and a request counts as at least ten. Unary callers saturate a core at about 10,000 checks/s without leases, so they never reached the threshold of 25,000.

Rejected on paper: reading no caller while a stream has a backlog. A restore or an import also causes one, and would then stop the checks of all shards.

## Result

Other work kept the machine's load average at 46 to 112 on 32 cores, so these runs show the shape only. They count the valid answers that took under 2 s, in the 13 s after the pause.

| Run | Before | After |
|---|---|---|
| 1 | None; 83 revocations failed | The full rate after 3 s; 3 failed |
| 2 | None for 4 s, then the full rate; 41 failed | The full rate at once; 1 failed |
| 3 | Almost none; 84 failed | 29,000 rising to 150,000 per second; 6 failed |

In the third run the gateway got about one core, and it had not caught up when the run ended. A gateway answers a stream in order, so callers that never back off keep their own answers late for as long as they exceed its capacity.
Neither the nine machines nor the fleet load were measured again.

**Tests.** `TestOnlyOneCallerQueuesForTheShardsLock`, `TestUpdateOfALaggingStreamVisitsOnlyTheGroupsThatItAdvances`, `TestUnorderedWaitersEndOnceAndWithoutDelay` and `TestGatewayIsBusyBeforeUnaryChecksSaturateIt`.
The first one began by asserting that at most one caller overtakes a message. That is false, since a running goroutine may take a Go mutex ahead of one that is waking up.

**Cost.** A second lock per waiting check. A gateway with many unary callers may be up to 40 ms late, and delay writes by that, without a probation.
