# A copy that missed an epoch reported billions of missing entries

**Found by** the verification of recoveries, and again by an independent model-run test.

**How it showed.** A copy that was down while an epoch opened took it from another copy, and reported the unused sequences between the
epochs as `entries_missing`.

**Cause.** Only the path that takes the first image from a store signed the boundary. The two that take an image from another copy, at the
head and inside a gap, did not.

**Fix.** The gap before the extent in which a signed epoch starts is a boundary, which also corrects stored manifests. An image inside a gap
signs a boundary if its recovery row starts after the gap does; a gap that an earlier release left in that way keeps its old reason.

**Tests.** `TestCopyCrossesAnEpochThatWasOpenedOnAnother`, `TestOpenedEpochOutlastsTheReplacementOfEveryCopy` and
`TestEpochBoundaryShrinksToWhatNoCopyHas`, which had all expected the wrong reason.

**Cost.** None.
