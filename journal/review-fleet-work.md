# Review of the fleet and write path changes

Many changes to the safety-critical paths landed within an hour. A model that had written none of them read the product code and
reasoned through interleavings, looking for stale answers, lost or doubled writes, deadlocks, leaks and breaks of a mixed cluster.

## The fault: a grant from a term that the holder does not follow

A subscription names no term. A store that loses its term and wins a later one serves a late subscription in the later term.
The gateway dropped that subscription's updates, because the store announces the term first, but it accepted its grant.

That was harmless while only the stream extended the pending changes: the holder had nothing above its base, so the query waited.
Since "Report each change to a probe once, and let the leader lower a floor", a voter's reply extends them too:

1. The gateway subscribes for term 1 and requests a grant. The message is delayed.
2. Term 2 replaces the uncommitted entries of term 1, and releases a revocation. The first store wins term 3.
3. A lagging voter reports the replaced entries, which the holder adds because it follows term 1.
4. The announcement and the grant arrive before the gateway subscribes again. The replaced entries reach the grant's floor, and
   the check is answered without the revocation.

The window is narrow, and no simulation or test had reported it. `TestGrantOfALaterTermDoesNotCountForTheLogOfAnEarlierOne` failed
before the fix. Grants now pass the same test as updates. A term in the subscription would also work, but a store of the first release would ignore it.

## Arguments that held

| Change | Why it is safe |
|---|---|
| Each change reported once | A reply extends the log only if it connects and ends in the holder's term. After a gap or a new subscription, the floor exceeds the known sequence and the query waits. |
| The leader lowers a floor | A later leader releases only after its first entry commits, which a quorum of probe replies would show, and after the leases have ended. |
| Batched renewals, busy gateways, spare followers, delayed commit notices | They move only times. A lease counts from the request's arrival, and no acknowledgement precedes its fsync. Every deferral has a timer. |
| Writes as callbacks | One flag decides among reply, deadline and abandoned route. `FirstAttempt` stays set only if nothing was sent. |
| Filters of absent rows | A row is in the overlay until it is added to the filter, and the view is closed before that. |
| Pipelined restore parts | A part is queued in the same term after its predecessor entered the log, and none is evaluated after a rejection. |
| The probes' stream | A store of the first release answers UNIMPLEMENTED, and the gateway falls back to grants. The removed fields were never released. |

Not reviewed: the search for imported secrets after a recovery, the recovery of seeds, and the tests.
