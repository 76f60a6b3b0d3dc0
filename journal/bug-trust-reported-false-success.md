# Trusting too few disks reported success

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** With one store up, `trust-disk` said that no group waits, and exited with 0.

**Cause.** One predicate meant both that a group needs no help and that it cannot be helped.

**Fix.** They are separate. The response names each group that stays down and the stores that it lacks, and the call fails if it can help none.

**Test.** `TestTrustingTooFewDisksFailsAndNamesTheOthers`.

**Cost.** None.
