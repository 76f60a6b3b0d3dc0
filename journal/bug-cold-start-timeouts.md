# Timeouts ended the cold-start wait

**Found by** a model-run review, and reproduced by a model-run test.

**How it showed.** Every voter booted from a backup while the vault was unreachable, and a revoked token was valid from 5 s on. The same held after 2 s if only a lagging copy had reported, and for two stores that a recovery had left out.

**Cause.** The wait ended after 5 s without a copy's report, and after 2 s with one. That was a choice to fail open, and a test required it.

**Fix.** No timeout ends the wait. It needs other voters, or a majority of the copies; the [design](cold-start-hold.md#the-timeouts-are-gone) has the options. The status gives the reason for a wait, and `/readyz` fails during a store's first one,
so that a rolling restart does not outrun it. `trust-disk --without-vault` starts an epoch for a waiting shard.

**Tests.** `TestRolledBackStoresRefuseBeforeTheVaultReturns`, `TestBackupsWaitForAMajorityOfTheCopies` and `TestLostStoresRefuseWithAndWithoutTheVault` cover the three cases. `TestTrustDiskEndsAColdStartWithoutTheVault`,
`TestPowerLossNeedsNoOperatorWithOneCopyDead` and `TestRestartsAndPausesNeedNoVault` cover availability.

**Cost.** A restart of all stores takes 7.1 s instead of 2.1 s with one copy down. With two down it needs an operator.

**What remains.** If a majority of the copies lacks the revocation, and the only copy that has it stays silent for 7 s, the stores serve. They see exactly what they see after a power loss with one dead copy. A cluster without a vault has no wait.
