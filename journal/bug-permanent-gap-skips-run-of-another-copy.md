# A vault copy signs a gap as permanent although another copy has entries inside it

This bug is open.

**Found by** a model-run test of vault outages.

**How it showed.** An outage overflowed the backlog, so the stores kept only separate runs of entries. One copy started 4 s after the others, whose acknowledgements had let the stores delete those runs.
It signed the whole gap as permanent, and listed 336 writes where the other copies listed 373. The skipped runs have no image, so the copy loses events and redundancy, but no restorable time.

**Cause.**

1. `changeGap` changes only a gap of the committed state. A gap from `AppendAfterGap` is not in that state until the head's segment is finalized.
2. `splitGapAtNextEntry` then splits nothing, but returns `isLacking=true` although the source answered with an entry inside the gap. `fillGap` signs the gap as permanent.
3. `fillGap` returns before the split if the gap is permanent, so no retry finds the run.

A store's answer takes the same code path, so all copies might skip a run that only one store has. Two attempts did not reproduce that.

**Suggested fix.** Return `isLacking=true` only for a position at or after the gap's end, and try the split for permanent gaps too.

**Test.** `TestRunOfAnotherCopyInsideANewGapIsBackfilled` in `internal/vault/ingest` is expected to fail with `is_head_finalized=false`. It passes if the head is finalized before the first repair.
