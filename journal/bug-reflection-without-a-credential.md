# Reflection without a credential stopped the cluster

**Found by** an independent model-run test of the clients and protocols.

**Symptom.** One connection per gateway asked for the descriptors of Envoy's service 2,000 times a second. On 4 cores, checks failed and shards held elections.

**Cause.** A request of 40 bytes makes the server encode that service's file and everything that it imports. The limits on callers without a credential covered memory and time, but not the rate.

**Fix.** All unrecognized callers share 50 reflection requests per second. Requiring a credential would be simpler, but would break `grpcurl list`, which the documents allow without one.

The first attempt allowed a burst of 100. No check failed, but on a saturated host 4 of 5 runs still had elections, and none of 4 runs that asked for a small descriptor: 50 requests of 2 ms each ran at once. Requests now wait for evenly spaced turns.

The health service amplified too. The gateway set its status on every 20 ms tick, and the library wakes every watcher for each call, changed or not. The gateway now publishes only changes. That was found by reading, and not measured.

**Test.** `TestReflectionWithoutACredentialHasARateLimit`.

**Cost.** One caller without a credential can use up the reflection of the others that have none.

The test failed once on a starved host, because its operator opened 1,000 streams without reading. A blocked stream is charged 4 MiB, so that exceeded the documented budget for calls. It now opens 105 at a time.
