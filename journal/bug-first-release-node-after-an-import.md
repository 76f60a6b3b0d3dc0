# A node of the first release was admitted after an import

**Found by** two independent model-run tests.

**Symptom.** A node of 67ce6ce was added to a cluster with imported tokens, and answered `MALFORMED` for them.

**Cause.** The format level guarded only the import, not later changes of the membership.

**Fix.** The metadata leader refuses a node without the level for imports once all members have it. Whether an import has happened is not asked, since one may be in progress. From then on, stores also give such a gateway no snapshot,
so a member that is restarted with the old binary never becomes ready.

**Not covered.** That release calls a foreign secret malformed without asking any other node, even while it is not ready. No change of this release can prevent that for a caller that ignores its readiness.

**Tests.** `TestNodeOfAnEarlierReleaseIsRefusedOnceAllAreUpgraded` and `TestGatewayOfTheFirstReleaseGetsNoSnapshotOnceAllAreUpgraded`. Both failed before the fix.

**Cost.** Once the last node is upgraded, a gateway can no longer return to the first release. A store already could not.
