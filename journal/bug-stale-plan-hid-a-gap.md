# A plan without the cluster hid a gap

**Found by** a model-run test that compared the vault's answers before and after the removal of a segment.

**How it showed.** The stores were down, and a copy had lost the entries 38 to 69 of 172. `restore plan` to a time before them counted 4 removed tokens instead of 28, and none with `--changed-by`.
It exited with 0, `history_incomplete` was false, and `stale_since` was the time of entry 172. No restore was affected, because `run` opens no job after such a plan.

**Cause.** Without the cluster, a plan compares the target time with the newest known state. After a gap and until the next image, that is the start of the gap. Every entry up to there was present, so the plan called itself complete, and it took its time from the head.

**Fix.** `stale_since` is the time of the state that was compared, and `history_incomplete` is set if the vault has later entries. Of several stale plans, the command takes the one with the latest time instead of the first, so an intact copy wins.

**Tests.** `TestPlanWithoutTheClusterNamesTheGapAtWhichItEnds` failed before the fix. `TestStalePlanThatOmitsTheFewestWritesWins` covers the choice.

**Cost.** None. The command already asked every copy after a stale plan.
