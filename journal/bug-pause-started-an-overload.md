# The backlog of a pause counted as an overload

**Found by** a model-run audit of loosened tests.

**Symptom.** A gateway at 70% of its capacity refused checks after a pause of 300 ms, although it could answer all of them in time. The tests of a pause of 5 s, of a pause during a wait, and of a caller that pipelines had been deleted with the previous mechanism.

**Cause.** [The shedder](queue-age-shedding.md) took any queue that stayed 250 ms old for an overload. Separately, a grant request that was unanswered when a pause began counted toward the cut-off of 850 ms.

| Option | Verdict |
|---|---|
| Refuse only while the ages do not fall | Rejected. The event loop dates a pause's backlog from the pause's end, so its ages first rise, as in a flood. |
| Only subtract the pause from the ages | Not enough. The backlog of 400 ms at 90% takes 360 ms to serve. |
| Take a gap between two checks for a pause | Rejected. An idle gateway has such gaps, and so has one that reads large messages in bursts. |
| **A late tick raises the limit by the pause, and the limit then falls** | Chosen. It adds nothing to a check. |

**Fix.** A tick that is 100 ms late reports a pause to the shedder, the pacer and each shard's holder. Pauses do not add up, because a CPU quota pauses an overloaded process in every period. The limit never exceeds 1 s, so a flood that follows a pause is refused up to 750 ms later than otherwise.
Below 1 s, an overload also needs saturated processors. The deleted test of pipelining had an unbounded queue. Its replacement has one just below 1 s, because flow control bounds a real one, and older checks are refused on purpose.

**Tests.** `TestPauseOf300MillisecondsCausesNoRefusal`, `TestBacklogIsServedAfterAPause`, `TestPauseDuringAWaitIsNoBacklog`, `TestPipelinedChecksAreServedWithoutAnOverload` and `TestPauseDoesNotCountTowardTheCutOff`.
`TestBriefRefusalsDelayQueriesBriefly` has its bound of 11 ms again, now on the real prober in virtual time. It needed no fix.

**On processes.** A gateway had one core, and 64 streams sent 650,000 checks/s of one token. These are single runs on a busy 32-vCPU machine.

| Pause | Refused before | Refused after |
|---|---|---|
| 300 ms | 198,000 | 0 |
| 1 s | 531,000 | 0 |
