# A reused request ID was executed after a pause of a node that is gateway and store

The reservation and its tests [were later deleted](request-ids-per-shard.md).

**Found by** an independent model-run test of the core.

**Symptom.** One node was paused for about 1.5 s, while another acknowledged a write. A different request with that `request_id` then committed through the resumed node: 10 to 19 of 40 on processes.

**Cause.** After the pause the remote stores seem silent, so the [look-up](bug-request-id-lookup-asked-no-store.md) asked only the local store. That had neither the reservation nor the row, but its answer counted for every shard.

**Fix.** The look-up is repeated until a majority of each shard's stores has answered too, within the same 300 ms. No other fix was tried. A store's claim to lead a shard would not do, because a paused store still makes it.

**Test.** `TestLookupWaitsForAMajorityOfEachShardsStores` fails without the fix. On processes, 0 of 120 requests were executed with it.

**Cost.** While a gateway reaches no majority of some shard's stores, each look-up of a caller's ID takes about 300 ms longer. The failure of one zone does not cause that.

**Still open.** The case of `TestRequestIDIsNotReusedJustAfterEveryStoreRestarts`. Rows are read only at the store that the gateway takes for the leader. So a pause that outlasts
the reservations can still hide a request until the gateway learns of the new leader. An independent model-run test of the fix saw that for 3 of 96 requests, after pauses of 200 s. That trigger has no test of its own. Reading the rows at every replica was not tried.
