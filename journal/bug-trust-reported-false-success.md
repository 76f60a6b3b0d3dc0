# Trusting too few disks reported success

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** With one store up, `trust-disk` said that no group waits, and exited with 0.

**Cause.** One predicate meant both that a group needs no help and that it cannot be helped.

**Fix.** They are separate. The response names each group that stays down and the stores that it lacks, and the command fails if there is one.

**Test.** `TestTrustingTooFewDisksFailsAndNamesTheOthers`, `TestTrustThatHelpsOnlySomeShardsFails`.

**Cost.** None.

**A later simulation failure.** Seeds 700790 and 701906 at 3420516 did not recover after `trust-disk`. A shard had moved to b1 between the copy of the disks and their rollback, so b1 had no state of it while a1 was down. Refusing that shard is right,
since it needs a forced recovery, which the simulated operator does not know. The command named it but exited with 0, because it helped the other shards. It now exits with 1.
