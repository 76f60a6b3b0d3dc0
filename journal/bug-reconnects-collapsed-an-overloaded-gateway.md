# Reconnecting callers collapsed an overloaded gateway

**Found by** a model-run [test of the breaking points](breaking-points.md). It is only partly fixed.

**Symptom.** HTTP/1.1 callers offered more checks than a gateway could answer. Once a turn of all connections took longer than their timeout, all of them timed out and reconnected, and the goodput fell to about 1% of the capacity.

**Cause.** Handshakes were computed in arrival order, so with a standing queue each one finished as its caller gave up. On a node with fewer than three cores they also took most of the CPU from the connections that were left.

**Fix.** Once the oldest handshake has waited 1 s, the newest is next. From when established connections wait 100 ms until they have waited under 5 ms for a second, handshakes get a sixteenth of the processors.
[An earlier deferral](fleet-failover.md#deferring-handshakes) began at 300 µs, and so also slowed the handshakes of a failover that the gateway could bear.

**Tests.** `TestOverloadOfHandshakesServesCallersThatStillWait`, `TestHandshakesLeaveTheProcessorsToConnectionsThatWait` and `TestHandshakesResumeAfterAnOverload`.

**Measurements.** These are single runs of 6 to 14 s on a busy 32-vCPU machine. The gateway shared one core with busy loops. Each caller reconnects after a timeout, and gives up a handshake after 5 s. The capacities are estimated from a run with 500 callers.

| Part of a core, and capacity | Callers, timeout and offered checks/s | Answered per second before | With the newest first, and a limit only above 100 ms | After |
|---|---|---|---|---|
| A seventh, 6,600/s | 5,000, 500 ms, 10,000 | 87 | 930 | 1,544 |
| A third, 15,000/s | 6,000, 250 ms, 30,000 | 5,136 | | 8,009 |

The rest of the CPU accepts the connections of the waiting callers, and scans their goroutines.

## Why the excess is still not refused

If a refusal costs a fraction *r* of an answer, *k* times the capacity leaves a goodput of [(1 − *kr*) / (1 − *r*)](queue-age-shedding.md#what-a-refusal-costs). A profile of unary calls on 16 connections gave about 4.7 µs for a refusal and 8.5 µs for an answer, so *r* is 0.55.
At 26,000 calls/s, about 1.5 times the capacity, that gateway answered 5,500/s, refused 18,900/s and let 2,000/s time out. A connection's only check has a higher *r*, because it shares no system call.

| Option | Verdict |
|---|---|
| Refuse every late single check | Rejected. It leaves no goodput from about 1.5 times the capacity, and the callers time out beyond that anyway. |
| Refuse a unary call at its HEADERS frame | Not built. Reading the frames is most of a refusal, so *r* would still be about 0.37. |
| Serve the newest input first | Rejected. It starves callers whose timeout the present order meets. |
| Close new connections during an overload | Rejected. Before its handshake, an operator's revocation or a health probe looks like any other caller. |

`TestExcessOfSingleChecksIsRefusedBeforeItsTimeout` is expected to fail. Callers that batch, through the Go client or an agent, are refused in time.
