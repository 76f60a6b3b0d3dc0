# A pause of the gateway counted as a check stream's backlog

**Found by** an independent model-run test of the gateway.

**Symptom.** Near its capacity, a gateway refused 161 to 2,181 checks around each pause of about a second.

**Cause.** A message's wait in the pacer [counted in full](bug-overloaded-stream-answers-late.md) toward the age of its stream's backlog, including a pause.

**Fix.** The pacer counts its samples, of which a paused process takes none. A wait counts for at most their time plus the usual 250 ms.

**Test.** `TestPauseDuringAWaitInThePacerIsNoBacklog`, on a model of a stream, failed before the fix. `TestWaitReturnsOnlyTheTimeInWhichTheProcessRan` covers the pacer.

**Not shown on processes.** The unfixed gateway refused nothing in 20 pauses of 0.95 s. The fixed one refused 20 and 472 checks in two of 20. Those counts, like the reported ones, are not whole messages, so they are not shedding.
The likely cause is the [cut-off](../docs/freshness.md) after 850 ms without an answer, which a pause also triggers: with 5 s instead, neither version refused anything in 15 pauses. That rule is unchanged.

**Cost.** Two atomic loads for each paced message.
