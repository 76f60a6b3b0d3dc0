# Trusting disks needed the report of only one copy

**Found by** a model-run test on real processes.

**How it showed.** Two copies archived a revocation while the third was down. All stores returned to backups, and only two of them started, with that third copy. `trust-disk` needed no `--without-vault`.
The last store then ended the quarantine, and the token was valid, in 2 of 2 runs.

**Cause.** The command asked for a majority of the copies only through the cold-start wait, which an unverified replica has not reached. Otherwise any report since a store's start sufficed. The new epoch has no wait.

**Fix.** Each trusted shard needs a store to which a majority of the copies has reported it within 7 s. Older reports do not count, because a voter that kept running but was cut off has those too.
The first version also refused a shard that one copy had contradicted, and failed a test. Such a shard is exempt, because its acceptance waits for the copies.

**Test.** `TestTrustingDisksBesideAnAbsentStoreNeedsAMajorityOfTheCopies`. The case on real processes is now refused.

**Cost.** The command needs `--without-vault` whenever most copies are down, and while every reachable store runs 61c3ceb4.

**During an upgrade.** A model-run test found that an upgraded node refuses the command for a shard whose reachable replicas all run 61c3ceb4, because those do not report a majority of the copies. That refusal is safe, and the changelog names it.
