# A damaged index or a full disk made Pebble panic

**Found by** an independent model-run test of the vault. A review added the full disk.

**How it showed.** One flipped bit in a table of the index made `vault verify` panic the node. On a full disk the index repeated its flush
without pause, and a failed write of Pebble's manifest panicked a vault node or a store.

**Cause.** The index had no listener for corruption or background errors, and both loggers implemented `Fatalf` as a panic.

**Fix.** A vault node that finds a damaged table closes, removes the index, rebuilds it and resumes, in the same process. On a full disk the
index's file system waits for space instead of failing, so Pebble never sees the error: reads continue, and ingest reports `disk_full`
before the memtables can fill. A reserve file would only have postponed the failure. Where Pebble still cannot continue, the process prints
the cause and exits with 1.

**Tests.** `TestVaultNodeRebuildsADamagedIndex` (processes), `TestIndexWaitsForSpaceAndKeepsServingReads`,
`TestFailedManifestWriteExitsWithoutAPanic`.

**Cost.** The node serves nothing during the rebuild.
