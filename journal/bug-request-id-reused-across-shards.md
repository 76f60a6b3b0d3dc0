# A reused request ID was executed on other shards

**Found by** an independent model-run test of the write semantics.

**Symptom.** One request ID created an account, and then revoked other accounts instead of giving `REQUEST_ID_REUSED`. A prefix revocation with it applied on all shards but
one, and every repeat was told to repeat it.

**Cause.** A shard knows only the requests that it has evaluated.

| Option | Verdict |
|---|---|
| Commit the ID first, on a shard that its hash selects | Not built. It doubles the entries and the latency, stores something for a refused request, and lets one stalled shard delay a share of all writes. |
| A linearizable read of every shard | Not built. It takes a barrier and a call per shard. |
| **Ask each store once for the shards that it leads** | Chosen. A leader has every acknowledged write, and answers without its disk's fsync or its peers. |

**Fix.** Before it sends a request, the gateway asks the stores whether any shard has the ID with another fingerprint. For a shard without a leader it asks the replicas. A store that does not answer within a second is
disregarded, since a revocation must not depend on other shards. A prefix revocation needs every shard anyway, so it starts only once every leader has answered.

An ID from the Go client ends with a hash of the records that its request names. If that matches, an earlier request with the ID went to the same shards, and the look-up is skipped.

**Not covered.** Two different requests that use one ID at the same moment on different shards are both executed. So is the second while the first one's store is silent or not upgraded. Only the first option would prevent that.

**Test.** `TestReusedRequestIDHasNoEffectOnAnyShard`, on processes. It failed before the fix.

**Cost.** A write whose caller chose the ID takes one more round trip between zones, and two or three point reads per shard. That includes the IDs of an earlier Go client. With such a client at 8,000 writes per second, three shards and a busy machine, the look-ups took 22% of a node's CPU. The median write took 88 to 872 ms against 16 to 53 ms, in seven pairs of runs whose builds also differed in other fixes. When a store fails, the writes of the next 300 ms wait for up to a second.
