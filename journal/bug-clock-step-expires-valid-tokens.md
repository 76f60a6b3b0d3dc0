# After a corrected clock step, valid tokens counted as expired

**Found by** an independent model-run test of the write semantics.

**Symptom.** The clocks ran a day ahead for seconds, and were corrected. A token that checked as valid could then not be rotated, and `token import` skipped live secrets with exit code 0.
If the step included a shard's first seconds, no token with the default lifetime could be issued.

**Cause.** Commit times never go back, and writes judged expiry by them, while checks use the clocks. Each watermark is bounded by the one before it, but the first had no bound.

**Fix.** The leader tells the evaluation how far the commit time is ahead of the clocks. Rotations, imports, the limit on lifetimes and the watermark's target subtract that. So does a native token's `create_time`:
otherwise its default rotation would succeed, with a lifetime of one second. An imported token keeps its commit time, which a restore compares with its fence, and its replacement gets at least its remaining lifetime.

A new shard's watermark now counts its seconds under a leader until they reach the lag of an hour, before which nothing could be swept. It then takes the earlier of two times: that of the clocks, and that of the shard's first entry plus the count.
It cannot simply stay zero, because it also times the retention of request IDs.

Lowering a watermark that is ahead was dropped: revocations below it are acknowledged without a row, so such a token could become valid.

**Not covered.** Clocks that are ahead both at the bootstrap and an hour later still set the watermark ahead, and one that is ahead already stays there until the time catches up. An import below it now fails with that cause.

**Tests.** `TestLifetimesFollowTheClocksAfterAForwardStepIsCorrected`, on processes, and `TestWrongClocksAtOneTimeCannotAdvanceTheFirstWatermark`. Both failed before the fix.

**Cost.** After such a step, a native token's `create_time` differs from its `commit_time`.
