# The refill of one shard delayed the others

**Found by** a model-run repetition of `tessaly verify --seed 41001 --faults all --duration 30m`, after [the first fix](bug-refill-took-the-newest-epoch-last.md).

**How it showed.** `recovery` failed: four minutes after its erasure, a copy still lacked the last two or three of 21 epochs on three of four shards.

**Cause.**

- One task started the refills of all shards and waited for all of them. One shard had skipped its epochs a moment before the others, which then stood still for 70 s.
- After every refilled epoch, the copy compared all of its revocations with the cluster's again. That took about two thirds of the node's CPU time.

**Fix.** Each shard has its own task. While epochs are refilled, the comparison is repeated once a minute, and at once when the refill ends. The first comparison for a new recovery is never delayed.
A delay of ten times the comparison's duration was tried first, and still left it 38% of the CPU time.

**Measured** on that run's data (1.7 GB of objects), with the whole cluster on three cores of a busy host and no load:

| | Before | After |
|---|---|---|
| Whole history after | 70 s, 76 s | 59 s, 61 s |
| CPU time of the copy | 87 s, 89 s | 31 s, 31 s |
| Comparisons | 74 | 6 |

**Tests.** `TestRefillOfOneShardDelaysNoOther`, `TestRefillOfEpochsCausesOneMergeAtItsEnd`.

**Cost.** If the only copy with a lost revocation reaches no store, a copy that is being refilled from it passes that revocation on up to a minute later.
