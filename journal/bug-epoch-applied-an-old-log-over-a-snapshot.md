# A recovery applied an old log on top of a snapshot

**Found by** a model-run review of the [deadlock between a snapshot and a retirement](bug-move-deleted-the-intact-replica.md). Release 61c3ceb4 has the same code. It was never seen in a cluster.

**How it showed.** A lagging store was installing a snapshot when a recovery retired its replica and made it the seed. The new epoch then had an account's old document, although the snapshot had the acknowledged new one.

**Cause.** `readSurvivingLog` read the applied state, and only then waited for the retired replica's tasks. One of them replaced that state. The entries after the outdated state were still in the log, and the epoch wrote them over the snapshot's newer rows.
A voter that derives the epoch, and the saved copy of an abandoned replica, use the same function.

**Fix.** It waits first. `ReadTail` no longer waits at all, so no task can deadlock on it.

**Test.** `TestEpochStartsFromASnapshotThatIsInstalledDuringTheRetirement` read the old document before the fix.

**Cost.** None: it is the same wait.
