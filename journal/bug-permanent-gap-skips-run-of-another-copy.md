# A vault copy signed a gap as permanent although another copy had entries inside it

**Found by** a model-run test of vault outages.

**How it showed.** An outage overflowed the backlog, so the stores kept only separate runs of entries. One copy started 4 s after the others, whose acknowledgements had let the stores delete those runs.
It signed the whole gap as permanent, and listed 336 writes where the other copies listed 373. The skipped runs had no image, so the copy lost events and redundancy, but no restorable time.

**Cause.** A gap can be divided only in the signed state, and a gap from `AppendAfterGap` is not in that state until the head's segment is finalized. `splitGapAtNextEntry` then divided nothing,
but reported that the source lacked the entries, although it had answered with one of them. A permanent gap was never divided, so no retry found the run. A store's answer took the same path.

**Fix.** A source that answers with an entry inside the gap never counts as lacking it. The repair asks for the head to be finalized, and divides the gap in its next pass.
The retry of permanent gaps also looks for runs inside them, which repairs a copy that has already signed one.

**Test.** `TestRunOfAnotherCopyInsideANewGapIsBackfilled` failed with an open segment before the fix. It now also covers a gap that is already permanent.
On three stores and three copies with the same delay, all copies listed the same number of writes in two runs of two. Before, the late copy lacked some in three of three.

**Cost.** One early finalization of a segment. Each retry of a permanent gap also reads one batch of entries from each source. This was not timed.
