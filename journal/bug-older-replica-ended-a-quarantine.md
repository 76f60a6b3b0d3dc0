# An older abandoned replica ended a quarantine

**Found by.** An independent model-run test of the recoveries.

**How it showed.** `trust-disk` continued from a disk that predated a whole epoch. The awaited store returned with that epoch, the quarantine ended by itself, and a disabled account's token was valid.

**Cause.** The store also had a replica of the source's epoch, which it sent first and which confirmed the disk. A replica of a later epoch was ignored.

**Fix.** A replica of an epoch that the shard does not descend from contradicts the trusted disks. A store sends its newest replica first, and completes none while a newer one is unsaved or has failed.
`cluster status` also reports a store until it has sent them all; it had been healthy with a directory that could not be opened.

**Test.** `TestReplicaOfALostEpochKeepsAnOlderOneFromEndingTheQuarantine`, and the end of `TestReturnedStoreSendsTheReplacementOfALostRotation`. The whole case was rerun on processes.

**Cost.** None.
