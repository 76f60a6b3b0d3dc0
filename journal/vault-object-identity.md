# An object is identified by its signed hash

**Problem.** A model-run test copied a bucket byte for byte. The nodes read segments by their signed version IDs, which no copy keeps, and signed all history as lost.
Back on the intact bucket, `--accept-lost-manifests` continued from the checkpoint, and so carried that loss over.

| Option | Verdict (only the last was built) |
|---|---|
| Refuse to start on a copy | A bucket could never move. |
| Sign the new IDs | One manifest for each of a shard's 89,600 segments, and a step to forget. |
| Read the oldest version | A wrong first upload would hide the right one for good. |
| Treat the signed ID as a preference | Chosen. It needs no format change. |

After a failed request a listing decides, since servers may differ in their answer to an unknown ID. Several versions are told apart by hash or signature, and the choice is cached.
A deletion always lists first, because deleting an unknown version succeeds.

**Locks.** The lock pass trusted each manifest's initial lock, which a copy may lack. The first pass of a process now continues up to a segment that has its signed ID.
So it repeats after each restart until the copied objects expire, and it misses objects that are copied into a bucket which still has its own older ones. A signed storage location would end both, at the cost of a format change. [A later fix](bug-copied-objects-stayed-unlocked.md) ended both without one.

**Wrong guess.** That any writer may change GOVERNANCE to COMPLIANCE. MinIO refuses it without the bypass flag.

**`--accept-lost-manifests`** takes extents, images and losses from the newest stored manifest. Ignoring the checkpoint altogether would have dropped its holds, its epochs and the end of the gap.

**Tests.** `TestMovedObjectsAreReadLockedAndHeld` (MinIO), `TestAcceptedLossOfManifestsCarriesNoOtherLossIntoAnIntactStore`.
