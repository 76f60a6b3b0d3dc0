# One store could plant rows through the image after a gap

**Found by** a model-run review of the code, and shown with mock stores.

**How it showed.** After a permanent gap, a row that one store added to its image became part of the restorable state.

**Cause.** No hash chain covers an image's rows, and the vault took them from one store.

**Fix.** The vault opens the images of two stores at once, and stores the later one. The other store also sends its own entries between the two positions. The rows are compared in key order as they
arrive, so the image is signed only if every row equals the witness's row after those entries. If two stores differ, it tries the other pairs, and leaves that pair alone for `image_interval`, since each attempt leaves locked segments.

Confirming the image afterwards, by a digest of a later state, would miss a forged row that is overwritten in between. A digest at the same position would need stores that can stop applying at a sequence. This design needs no change in the stores.

An image that an earlier release took is not checked again.

**Tests.** `TestOneStoreCannotPlantARowThroughTheImageAfterAGap`, `TestImageMustEqualTheReferenceAfterItsWrites`. Two older tests took an image while one of two mock stores was cut off, and now have a third.

**Cost.** An image is transferred twice. A copy that reaches only one store of a shard does not continue after a gap until it reaches a second.
