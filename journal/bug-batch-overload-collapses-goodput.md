# An overload of batches was never refused

**Found by** a model-run test of the system's limits, on processes.

**Symptom.** With 200 concurrent batches of 10,000 issuances, most ended with an unknown outcome, and goodput fell to between a tenth and 40% of the peak.
Other callers' revocations took up to 10 s, their reads and checks failed, and leaders moved. 200 concurrent imports confirmed nothing, nor did 40
batches of revocations by SHA-256. Sixteen batches that each disabled 5,000 accounts with the longest scope lists delayed other writes by 7 s.

**Causes.**

- A gateway weighed a batch by its bytes, and exempted it from the limit on a shard's standing queue.
- A leader queued each next part last, so all batches advanced in turn and timed out together. The Go client repeated each after 2 s.
- A write is acknowledged before it is applied, and twelve shards could have more unapplied bytes than the store's apply queue holds. A full queue stops every commit.

**Fix.** The Go client and the gateway limit the batches in progress by their measured latency, and refuse the excess as a whole. A leader commits
batches oldest first and after small requests, refuses one that has not started in 1.4 s, and slows them down to the speed of the state database.
[The decision](batch-admission.md) has the options and the numbers.

**Tests.** `TestOverloadOfBatchesIsRefusedBeforeTheirTimeout` was expected to fail. It had called the shard's backlog directly, and now sends the same
arrivals through the whole write path, with a bound of 2.1 s instead of 10 s. `TestBatchesWaitForTheApplierWhileOtherWritesPass` covers the store, and
`TestExcessBatchesFailUnsentInsteadOfTimingOut` the client.

**Cost.** Where a batch takes over 750 ms without any queue, a gateway runs only 10,000 operations or two batches at a time. The batches of a stopped shard take
a part of the limit for 3 s each.
