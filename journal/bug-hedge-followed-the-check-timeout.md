# The Go client's hedge could follow the check's timeout

**Found by** a model-run code review.

**Cause.** The hedge delays did not depend on `CheckTimeout`. With a timeout below 40 ms, a client without a latency sample never left a silent gateway. Below 200 ms, it made no hedge beyond its budget.

**Fix.** The default delay, and the delay of a hedge beyond the budget, are at most half of `CheckTimeout`. An explicit `HedgeDelay` is never lowered. The default timeout of 2 s is not affected.

**Test.** `TestHedgePrecedesAShortCheckTimeout`, in virtual time.
