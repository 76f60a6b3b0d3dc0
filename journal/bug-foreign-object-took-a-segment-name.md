# A foreign object could take a segment's name

**Found by** a model-run review of the code.

**Symptom.** A failed upload reveals a segment's name. If another writer of the bucket stored anything under it, every later seal failed, and the shard archived nothing more.

**Cause.** The name followed from the segment's ID, which the encryption and the index are bound to.

**Fix.** If the name holds other content, the node uploads under a random suffix, and signs that in the segment's descriptor.

**Test.** `TestForeignObjectUnderAFailedUploadsNameStopsNoFinalization`, with a directory store.

**Cost.** One manifest field. An earlier release would report such a segment as damaged. The foreign object is logged and stays.
