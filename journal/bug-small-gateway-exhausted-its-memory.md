# A small gateway's index could exhaust the memory of its store

**Found by** a model-run audit of loosened tests.

**Cause.** Leaders limit new records by [the median gateway's memory](median-index-limit.md). A smaller gateway only reported that its index was near its own limit, and let it grow until the process, with its store, was killed.

**Fix.** A gateway below the median drops its largest shard while all of them exceed its limit, and abandons a snapshot or checkpoint that would. It then serves fewer shards than the median gateway, and so is not ready.
It repeats such a load after 20 times its duration, which bounds the stores' work. The tokens that a load has staged now count toward the index's size.

A gateway at or above the median never does this. Revocations may exceed the quota, and equal gateways would then all stop at once.

**Test.** `TestWriterCannotExhaustTheMemoryOfTheSmallestGateway`. Two other tests filled the index to 104% of the lowest limit, although they need only over 75%. They now fill it to 87%.

**Cost.** Such a gateway refuses the checks of those shards even if its machine has more memory than its configured limit. Nothing changes among equal gateways.
