# A write took effect again after a recovery

**Found by.** A model-run review of the code. Two tests of recoveries had seen it, and were changed to write through one gateway.

**How it showed.** A gateway kept repeating an attempt that its caller had abandoned for another gateway. The recovery lost the answered attempt and the writes after it, and the abandoned one then committed.
A rebuild after an outage of over 16 minutes also forgot every request ID.

**Cause.** A forwarded write named no epoch. The vault counted the retention of request IDs back from its own clock.

**Fix.** A write carries the topology version at its arrival, and a leader refuses one below its epoch with an unknown outcome. Comparing the arrival time with the epoch's start would refuse every write while commit times are
ahead of the clocks. The vault counts from the last archived entry.

**Still open:** an attempt without an attempt time that a TLS proxy holds until its ID has expired has the bytes of a new request.

**Test.** `TestAttemptFromBeforeARecoveryHasNoEffect`, `TestRowsForARecoveryIncludeTheRecentRequestIDs`, and the two earlier tests with every gateway again. `TestAttemptWithoutATimeTakesEffectOnceAfterAnyDelay` is expected to fail.

**Cost.** Up to 9 bytes for each forwarded write, and one more attempt for a write that waits during a recovery. A rebuild always reads the last 16 minutes of entries.

## A proxy that terminates TLS

**Failed attempt.** A request without an attempt time left an empty row for up to 180 days, under a digest of its principal, ID and content, and an attempt that found only that was rejected. To spare callers that use an ID again, it applied only to ULIDs and
IDs with a random UUID. An independent model-run test then had a second `revoke-tenant-UUID` refused, which the second release runs. An ID's form does not say whether its caller will use it again, so this was undone.

**What cannot be fixed.** A script that sends `create-ledger` again the next day, like the example in the API guide, sends the bytes of a held attempt. One of the two must run and the other must not, and nothing else reaches the cluster.
`TestAttemptWithoutATimeTakesEffectOnceAfterAnyDelay` keeps its marker.

## Backward clock steps

While commit times are ahead of the clocks they stand still, so no request ID expires. The danger is a time from *before* the step, which passes the checks of the delay for as long as the step. A leader now refuses an arrival time that is over a minute ahead.
An attempt that a gateway holds for the length of the step, to within a minute, still passes (`TestAttemptThatIsHeldForTheLengthOfABackwardStepTakesEffectOnce`, [fixed later](request-ids-per-shard.md)). A caller's attempt time from before the step is that of a fast clock, and protects that much less. A gateway also forgets a commit time that a recovery has lost, which would otherwise have all its writes refused.

**Tests.** `TestWriteFromBeforeABackwardClockStepIsNotEvaluated` and `TestArrivalTimeForgetsCommitTimesThatARecoveryLost`. Neither runs on processes, where a request ID takes 16 minutes to expire.

**Cost.** A write that is in progress during such a step is repeated.

**The held attempt.** It needs clocks that step ahead and back while the shard commits nothing, since a later commit time would have stopped the expiry. A leader cannot tell it from a new request:

| History | Reaches the leader at 13:00 |
|---|---|
| At 12:00 the clocks say 13:00, and a gateway stamps an attempt and freezes. They step back, another attempt commits, and its ID expires. | The attempt, with arrival time 13:00. It must not run. |
| The same request commits at 12:00, and its ID expires. At 13:00 the caller sends it again as a new request. | The same ID, content and arrival time. It must run. |

**Failed attempt.** The gateway limited the arrival time to a minute after the shard's last commit time that it knew. The held attempt was then 59 minutes late, and the gateway's tests and eight clock tests on processes passed. But every write
of a gateway whose feed is over two minutes behind was late too, revocations included, with no clock fault at all. It was not kept, since that is the likelier case. Allowing for the gateway's monotonic time since it received the
commit time would not help a feed that delivers old entries. Anchoring that at the gateway's own clock might, but would miss a step just before a receipt; it was not built.

An attempt that waited in a paused gateway's socket got the topology version of its arrival, after the recovery. An epoch is a time, so the gateway now lowers that version to the attempt time. A caller whose clock is slow is refused for that long after a recovery.
A write without an attempt time has nothing that dates it.
