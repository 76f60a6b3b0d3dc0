# A downgraded store revived tokens that were revoked by SHA-256

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an upgrade, one store was restarted with release 3c33107. The cluster was healthy, the store led a shard again, and a restore made the shard's revoked tokens valid.

**Cause.** Only the publication of its lower format level was refused. Nothing kept it from voting or leading.

**Fix.** A store writes version 2 into `owner.json` before it publishes its level, so no earlier release opens the directory. A machine that is restored from an image has the earlier directory too.
So once every store has format level 4, the stores refuse Raft calls without a process ID, which no earlier release sends.

Writing the version only after the last store's upgrade would miss a store that is down then. Refusing by the level in a probe's reply would miss a stream that opens before the first probe.
Level 4 exists because a Raft call does not tell 31139cc, with level 3, from the release before it.

**Tests.** `TestUpgradedStoreDirectoryIsClosedToEarlierReleases`, `TestCallOfAnEarlierReleaseIsRefusedOnceAllAreUpgraded` and `TestStoreThatIgnoresWildcardsIsRefusedOnceAllStoresEnforceThem`.

**Cost.** A store cannot return to any earlier release with its data, even during the upgrade. Until the last store is upgraded, it can with an empty directory. Afterwards a store of 31139cc cannot join.
