# The Go client never completed a long batch of revocations by SHA-256

**Found by** an independent model-run test of the clients.

**Symptom.** With several endpoints and 96 shards, a batch of 10,000 ended with an unknown outcome whatever `RequestTimeout` was.

**Cause.** The client doubled an attempt's timeout only after it had expired. But a gateway gives the wildcard IDs three quarters of the time, and then answers `UNAVAILABLE`. So every attempt had 5 s.

**Fix.** The timeout doubles once an attempt has used two thirds of it. Having the gateway reply only at the deadline would also help earlier clients, but would lose the results of the batch's other operations.

**Test.** `TestAttemptTimeoutGrowsForABatchThatAGatewayEndsEarly` fails without the fix. The finder's batch committed in 52 s, in one run on three cores at a load average of 350.

**Cost.** After an attempt that fails in the last third of its time, the next one may wait twice as long for a gateway that passes its health checks.
