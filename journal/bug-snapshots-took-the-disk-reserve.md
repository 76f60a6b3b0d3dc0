# A returning store's snapshots filled its disk

**Found by** an independent model-run test of the operator's tools. A store was down while the others reached `store.minimum_free_space`. It returned, staged snapshots beside its old replicas, and exited with
`no space left on device`, together with its gateway.

**Cause.** [Compactions](bug-compactions-fill-all-disks.md) check the free space, and staging did not.

**Fix.** An import reads the free space after each MiB, and fails below half of the reserve, or 256 MiB if that is less. The leader repeats the snapshot. A floor of the whole reserve was rejected: the snapshot of a shard whose
documents were deleted is how a low follower gets its space back.

**Tests.** `TestImportLeavesHalfOfTheReserve` failed before the fix. On three file systems of 300 MiB, the returning store no longer exits.

**Cost.** A snapshot that never fits is transferred again and again, until the disk has space.
