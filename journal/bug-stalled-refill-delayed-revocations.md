# A stalled refill delayed lost revocations

**Found by** a model-run review of [the fix for slow refills](bug-refill-of-one-shard-delayed-the-others.md), and reproduced in a unit test.

**Cause.** During a refill a copy compares its revocations with the cluster's only once a minute, because its source sends them too. If the source failed first, a lost revocation that the copy had
already taken stayed without effect for up to a minute.

**Fix.** The comparison also runs once the refill has added nothing for 5 s.

**Test.** `TestStalledRefillDelaysNoMerge`.

**Cost.** A refill whose epochs each take longer causes one comparison per epoch.
