# After a recovery, a thief's revocations were listed as `revoked_by_others`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Only the vault kept an admin token's revocations through a forced recovery, and sent them back. `token reissue` then skipped all of them.

**Cause.** The list counted each reapplied row, whose writer is `vault:COPY` or `store:NAME`, as another principal's revocation.

**Fix.** Such a row is ignored if a listed revocation has the same key, sequence and commit time. To ignore every such row would reissue a token whose legitimate revocation only another copy or a store had.

**Test.** `TestReissueCoversTheRevocationsThatARecoveryHasReapplied`, on processes. It fails without the fix.

**Cost.** The list keeps the reapplied versions of a name's revocation in memory.

**Not covered.** A row whose sequence the recovery had to change, or that a restore job has reapplied, still counts as another principal's. The operator can remove its `skip_reason`.
