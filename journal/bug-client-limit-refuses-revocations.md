# The Go client's own limit refused revocations

**Found by** an independent model-run test of the clients.

**Symptom.** Of 60,000 concurrent revocations on slow disks, some failed with `ReasonOverloaded` without being sent.

**Cause.** A gateway slows a stream of revocations down instead of refusing them. The client gave up on any write that had waited 500 ms for its stream. Revocations also shared the limit of 200 retries per second.

**Fix.** Neither limit applies on the connection for revocations. They wait until their deadline.

**Test.** `TestRevocationsWaitForAGatewayThatReadsSlowly`, with a mock gateway. It failed before the fix.

**Cost.** A revocation that cannot be sent in time fails at its deadline instead of early.
