# Probes after a zone loss

## Problem

On separate machines, a zone loss gave a check p99 of 115 to 215 ms in half of the runs, where the first release had 11 to 29. The suspect was the
[window](quorum-barrier.md#a-collapse-on-separate-machines) that had ended the collapses: after a late probe, the next waited up to 100 ms.

## The cause

A temporary trace recorded each shard's waiters and unanswered probes at every tick, and every refusal. Five runs had a p99 of 19 to 196 ms. **No voter refused a probe during the fault**, and the window's timer hardly
mattered. The probes' round trip itself grew from 10 to 60 ms, and in the worst run stayed near 150 ms for two seconds. The next guess was the tunnel between the machines. A second trace ruled that out:

| Time from the election, ms | Bare TCP round trip, ms | Busy time of the shared link's reader per 40 ms | Unread bytes | Age of the last answered probe, ms |
|---|---|---|---|---|
| -284 | 3 | 28 | 40 KB | 8 |
| -124 | 11 | 42 | 31 KB | 42 |
| -2 | 3 | 39 | 99 KB | 75 |
| 116 | 10 | 46 | 318 KB | 80 |
| 236 | 3 | 46 | 42 KB | No waiter |

A [link's reader](shared-links.md) is the node's event loop. With two peers there are two. After a zone loss one is left, for half as much work again, and then for the probes and the writes that the stall has held back.
It saturated, and every check without a lease waited in its queue. Above 140 ms the grants did too, so all shards lost their leases and sent more probes.

## Changes

| Change | Reason | Test |
|---|---|---|
| A voter reports each change once per stream. The gateway adds it to the pending changes, without acknowledging it. | A reply grew with the gateway's lag. Replies now add at most one copy of the stream per voter. | `TestProbeRepliesDoNotGrowWithTheGatewaysLag` |
| Requests are spaced by an eighth of their latency, instead of a window of eight | The window sent eight probes in 4 ms and then none. At a round trip of 32 ms a check waited 63.5 ms, and now 36 at most. A refusal of 8 ms cost 102 ms, and now 11 at most. | `TestLongRoundTripIsNotPaidTwice`, `TestBriefRefusalsDelayQueriesBriefly` |
| Probes have their own stream, and the local store answers by a function call | They no longer queue behind writes. It costs one connection per gateway and store. | The existing tests of the barrier path |
| A reader with a backlog leaves tasks to other goroutines | Tasks were about two thirds of its time. Without it, a [power loss](failover.md#separate-machines) failed writes in three runs of three, and with it in none. | Those runs |

A window in bytes was the alternative to incremental replies. It would still repeat each change in every probe in flight, and needs a timer for lost probes.

Check p99 over 10 s with the cut, in milliseconds. The set-up is that of [the final runs](failover.md#separate-machines).

| Variant | Runs, worst zone of each | Longest write |
|---|---|---|
| The window | 58; 66; 38; 196; 92, and then 80; 36; 20 | 371 to 1,286 |
| Incremental replies and spacing, alternating with those last three | 30; 41; 39 | 340 to 432 |
| Also the own stream | 26; 19; 92, and then 22; 38; 68 | 303 to 430, and 1,491 in the third |

The own stream kept the probes' round trip under 40 ms even in the run with 92 ms. There the reader was 1.5 MB behind for seconds, so checks waited for releases, and a leader's transfer failed. That led to the last change.

**The incremental replies opened a hole**, which a review found and neither simulation had. A re-elected store's grant could count while the gateway still followed its earlier term. That had been harmless, because the gateway had then
received nothing. Now a lagging voter's report could meet that floor with entries that never committed. Grants pass the same test as updates since `59fc9a8`.

## Quorum leases

They would keep checks local between the end of a lease and the election. That interval is about 100 ms on a third of the shards, or on all checks of a caller whose admin token is there, and a check in it pays one round trip.
That is at most 1% of a ten-second window. With a killed gateway, the p99 of those ten seconds is [at most 0.2 ms above](failover.md#at-the-standard-rates) that of the later seconds, in which every check has a lease. So they were not built.
