# The cost of a refill grew with the square of the epochs

**Found by** a model-run repetition of `tessaly verify --seed 41001 --faults all --duration 30m`, after [the second fix](bug-refill-of-one-shard-delayed-the-others.md).

**How it showed.** The `recovery` check failed with `DeadlineExceeded` from the copy of zone-c. That copy was healthy, and only the last one to be asked. The copy of zone-a had been erased
four minutes earlier, and completed its 21 epochs 116 s into the wait of 120 s. The plans that follow took the rest.

**Cause.** Each epoch starts with an image, so the index has one version of every row for each epoch.

- The source copy read each image through the index, and so skipped the versions of all other images. The earlier profiles covered only the empty copy, which used a third of the source's CPU time.
- For each recovery in the shard's history, every copy scanned all versions of all revocations by name, to find the few that the recovery had lost.

**Fix.** A copy sends an image from its segments. A merge scans the revocations once, and reads only the lost ones again for each recovery.

**Measured** once each on that run's data (1.8 GB of objects), with the whole cluster on three cores of a busy host and no load:

| | Before | After |
|---|---|---|
| Whole history after | 76 s | 19 s |
| CPU time of the source | 100 s | 9 s |
| CPU time of the empty copy | 37 s | 26 s |
| CPU time of the third copy, which only merges | 12 s | 2 s |

**Tests.** `TestImageIsSentWithoutAScanOfTheIndex`, `TestMergeScansTheSurvivingRevocationsOnceForAllRecoveries`.

**Cost.** Damage anywhere in an image now fails its transfer, and is reported. Before, only damage to a document did. A refill still copies one image per epoch.
