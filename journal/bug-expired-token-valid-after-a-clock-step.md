# An expired token was valid after the clocks stepped forward

**Found by** an independent model-run review of a failed verification, `tessaly verify` with seed 63017.

**How it showed.** The machine's wall clock, which all nodes shared, stepped 170 s forward. Over 11 s later, a node whose probes were failing called a token valid that had expired 131 s before.
With the step injected into three processes, it showed in 5 of 5 runs, for up to about 0.12 s while probes worked. 3c33107 has it too. No revocation was affected.

**Cause.** A wall time that is over 100 ms from the majority's was replaced by the time of the last probes plus the monotonic time since.
That is right if this node's clock alone has stepped to a wrong time. If the wall clocks step to the correct time and the monotonic clocks do not, as after a pause of the machines, it kept the old time until new probes arrived.

**Fix.** Each probe records the node's wall time minus its monotonic time when it is sent. Once that has grown by over 100 ms, the upper bound for expiry extends to the wall time,
until a store of another zone has answered a later probe and every other store has answered one or failed two. Checks, reads, rotations and the leader's test of an admin token's expiry use that bound.

Rejected:

- Extending the bounds for every use. One wrong clock would then prolong authorization deadlines and a recovery's loss interval by its error, and dispute commit times.
- Ending at the first answer. It may come from the one clock that has not stepped, and the older samples would side with it.
- Waiting for every zone. One wrong clock would then refuse tokens for as long as another zone is down.

**Tests.** `TestExpiredTokenIsNotValidBetweenAForwardStepAndTheNextProbes`, `TestForwardStepOfOneClockRefusesTokensOnlyUntilTheNextProbes` and, on processes, `TestTokenThatExpiresWithinAStepOfAllClocksIsNotAccepted`.

**Cost.** A node whose clock alone steps forward refuses the tokens that expire within the step for one probe interval, or for up to three timeouts and two intervals if a store does not answer.

**What remains.** The first clock to be corrected after a pause is outvoted by two that are still behind with their monotonic clocks, until a probe shows that another has stepped.
That is the [known case](bug-two-wrong-clocks.md#what-cannot-be-fixed) of two zones that drift together. Commit times and the age of a stale read keep the old time until the next probes.
