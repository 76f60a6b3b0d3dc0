# A drain without a target gave no reason

**Found by** an independent model-run test, as a lead.

**Symptom.** While no store had space for a replica, `drain-node` printed only `1 groups remain`, and waited.

**Cause.** The planner skips a group without a target, and the command counted groups only.

**Fix.** While a group with a leader is still placed on the node and no replica is moving, the command says what a target needs. It infers that from the status, so the line can also show briefly between two moves.

**Test.** `TestDrainReportsThatItWaitsForATarget`, a unit test of the message.

**Cost.** None.
