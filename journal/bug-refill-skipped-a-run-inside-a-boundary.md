# A refill skipped a run of entries inside an epoch boundary

**Found by** a model-run test of the operator's tools.

**How it showed.** A history had two recoveries, and before the second an outage of which the vault had only the last entries. A copy that was refilled from an empty directory listed none of 20 acknowledged writes
that both other copies had, and called the gap a permanent `epoch_boundary`.

**Cause.** Inside a boundary, a copy asked the others only for its first entry and for images. An ordinary gap is searched for runs, but the boundary before a skipped epoch was never divided at the recovery's source.

**Fix.** A boundary is searched for runs too, which also finds writes that the recovery lost. When the skipped epochs are complete, the last boundary is divided like any other.

**Test.** `TestRunOfAnotherCopyBeforeASkippedEpochIsBackfilled`.

**Cost.** Each retry of a permanent boundary, once a minute, reads one frame from each other copy.
