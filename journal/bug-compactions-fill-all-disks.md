# Compactions filled all three disks

**Found by** an independent model-run stress test. One writer created accounts with random names and 12 KiB documents until the disks reached
`store.minimum_free_space`. Within seconds the reserve was gone on all three stores, which exited, and exited again after a restart.

**Cause.** After about 100 flushes, `MaxBlobReferenceDepth` makes a compaction copy its live documents into new blob files. The old files stay while any other table refers to them, so the
data takes up to twice its space. Pebble does not look at the free space for that. The store's own reclamation started those compactions exactly when the disk was low, and replicas with the
same data reach that point together.

**Fix.** `statedb/space.go` is a file system and a policy between Pebble and the disk:

- Compactions copy documents only if twice the reserve would remain. The copy is estimated as the used space, at most 8 GiB, because Pebble's events omit the size of referenced values.
- A compaction or blob rewrite whose output may not fit gets an error when it creates a file, after a second. Pebble deletes its outputs and tries again, and the store keeps serving.
  This also covers snapshots, whose documents are inside the tables and are copied by every compaction.

**Rejected.** Never copying is one line. But a store flushes every 30 s, so long-lived documents could keep a million blob files a year open to reads.

**Tests.** `TestFullDisksKeepServingAndDeletesFreeThem` runs three stores on 768 MiB file systems. `TestCompactionThatDoesNotFitIsDeferred` covers the refusal.

**Cost.** On a disk with under about 10 GiB free, documents stay spread over more files; the effect on scans was not measured. If compactions stay deferred for 36 flushes, Pebble stalls that store's
applies, where it used to exit.
