# A damaged object in a bucket was never reported or repaired

**Found by** an independent model-run test of the vault, which flipped one bit on MinIO's disk.

**How it showed.** Every verification ended with `unexpected EOF`, nothing was backfilled, and a replacement machine could not start.

**Cause.** MinIO checks its own hashes, and ends the response at the damaged block. The vault took every short body for a failed connection.

**Fix.** A read continues where its body ended. After three responses in a row without a byte, or MinIO's `SlowDownRead`, the object is unreadable, as a file with an I/O error is.
Its loss is signed only if it is still unreadable after the bucket has stored and returned a new manifest.

Repeating the whole read would not tell damage from a proxy that ends every long response at one length, and would then sign all history as lost. Other 5xx answers are no damage either.

**Tests.** `TestObjectWhoseBodyAlwaysEndsAtOneOffsetIsUnreadable`, `TestReadContinuesAfterEachFailedConnection`.

**Cost.** If part of a MinIO cluster is down while the rest accepts writes, a verification signs the objects there as lost, and backfills them.

**A regression** of this fix, which an independent model-run test found: a temporary `SlowDownRead` made the node pass over a manifest, so its segment got no legal hold or longer lock, or was never deleted.
Holds and locks now continue with the later objects, raise an alarm and try again. An expired manifest is deleted unread only while the newest one is readable
(`TestHoldsAndLocksReachSegmentsAfterTemporaryReadErrors`, `TestTemporaryReadErrorsOrphanNoExpiredSegment`).
