# One store with a wrong clock made every gateway refuse valid tokens

**Found by** an independent model-run test of the core protocol.

**Symptom.** A store started 2 h ahead and could accept connections but not open any. The other zones' gateways answered 503 for over 90% of the checks of a token with 1 h to live.

**Cause.** A gateway takes the time in a store's message as an upper bound, in case its own clocks were paused. That is meant to be the majority's time, but until a store has read another zone's clock it is its own.

**Fix.** A store refuses probes until it knows the majority's time, as it already declined to lead. A gateway ignores the time of a refusal.

Rejected: answering with no time. A paused gateway could then reach a quorum without any reading from outside, and call an expired token valid.

**Tests.** `TestStoreWithAnUncomparedClockRefusesNoCheckElsewhere` and `TestVoterWithoutTheMajoritysTimeRefusesProbes`.

**Cost.** After its start, a store counts toward no barrier until its first clock reading from another zone.
