# Deleted accounts freed no index memory

**Found by** an independent model-run test of the API's semantics.

**Symptom.** After a job had filled a shard with accounts and they were deleted, the empty shard refused new records until the gateways restarted. A new leader did not sweep
a full index before its first write, and writes through a loading gateway took the others to 1.47 times their limit.

**Cause.** The account table kept freed entries on a list of its own, and never shrank its buckets. Leaders learned the usage only from writes, and held a write without a measurement to no limit.

**Fix.** Accounts live in the same slab as other records, whose empty 4 KiB pages return to the pool that tokens use. Charging only the live entries would have been shorter, but the memory could then reach twice the limit.
Gateways report their usage to every store each second. A loading gateway's write is held to the others' measurement, and a leader with none assumes that an eighth of the limit is free.

**A wrong guess.** With current measurements, the existing quota test hung: the early sweep stopped just below 75%. It had only ever finished because the leader's measurement was stale. It now continues for 5 minutes, on whichever replica leads.

**Tests.** `TestDeletedAccountsFreeTheirMemory`, `TestLeaderWithoutAMeasurementAdmitsLittle`, and `TestFullIndexIsSweptWithoutAWrite` on processes. The loading gateway has no test on processes.

**Cost.** One call per gateway, store and second. A page directory of under 1 byte per account. A free entry in a page that is still in use counts half.
