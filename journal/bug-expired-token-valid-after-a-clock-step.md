# An expired token is valid after the clocks step forward

**Open. No fix was tried.** It was found after the last change to the product.

**Found by** an independent model-run review of a failed verification, `tessaly verify` with seed 63017.

**How it showed.** The machine's wall clock, which all nodes shared, stepped 170 s forward. Over 11 s later, a node whose probes were failing called a token valid that had expired 131 s before.
With the step injected into three processes, it showed in 5 of 5 runs, for up to about 0.12 s while probes worked, and in 0 of 3 runs that waited 3 s after the step. 3c33107 has it too (2 of 2). No revocation is affected.

**Cause.** `correctReading` in `internal/base/clock/majority.go` replaces a wall time that is over 100 ms from the majority's by the time of the last probes plus the monotonic time since.
That is right if this node's clock alone has stepped to a wrong time. If the wall clocks step to the correct time and the monotonic clocks do not, as after a pause of the machines, it keeps the old time until new probes arrive.
The code suggests that a pause of one machine suffices. That was not tested.

**What a fix would do.** Record the node's own wall time minus its monotonic time with each estimate. Once that has moved forward by over 100 ms, extend the upper bound by the step until probes that were sent after it decide.
Tokens that expire within the step would be unavailable until then, also on a node whose own clock is the only wrong one.

**Test.** `TestExpiredTokenIsNotValidBetweenAForwardStepAndTheNextProbes` is expected to fail. It steps the clocks of three peer monitors, and decides a check with one's time before and after the next probes.
