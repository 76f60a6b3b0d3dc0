# A reused request ID was executed after a pause of one gateway

The reservation and its tests [were later deleted](request-ids-per-shard.md).

**Found by** an independent model-run test of the core.

**Symptom.** A gateway was paused for 1.3 s. A different request with a used `request_id` then committed on another shard, and an exact repeat of the first got `REQUEST_ID_REUSED`.

**Cause.** The [look-up](bug-request-id-reused-across-shards.md) asks only responsive stores, and succeeded without any answer. After a pause or a start every store seems silent, but the write itself waits for a leader.

**Fix.** The look-up is repeated until a store has answered for every shard, or for 300 ms after the first answer, so a revocation still does not depend on other shards. Without any answer the write is `UNAVAILABLE`,
after 10 s or once the gateway is cut off. A store that does not have the call yet counts as having answered.

**Test.** `TestRequestIDIsNotReusedThroughAGatewayThatReachesNoStore`, on processes. It fails without the fix. It isolates the gateway, because a pause shows the bug only in some runs.

**Cost.** While no replica of some shard answers, each look-up of a caller's ID takes about 300 ms longer.

**Still open.** The look-up misses a request if no store that answers has its reservation or has applied its row, as just after every store restarts. The repeat does not close that:
`TestRequestIDIsNotReusedJustAfterEveryStoreRestarts` failed with it, and is marked. Only the shard's leader is sure to have the row, and to require every leader would refuse revocations while any shard is down.
