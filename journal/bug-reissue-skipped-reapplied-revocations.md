# After a recovery, a thief's revocations were listed as `revoked_by_others`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Only the vault kept an admin token's revocations through a forced recovery, and sent them back. `token reissue` then skipped all of them.

**Cause.** The list counted each reapplied row, whose writer is `vault:COPY` or `store:NAME`, as another principal's revocation.

**Fix.** Such a row is ignored if a listed revocation has the same key, sequence and commit time. So is a row that a restore job has reapplied, or that the new epoch's image repeats. To ignore every such row would reissue a token whose legitimate revocation only another copy or a store had.

**Test.** `TestReissueCoversTheRevocationsThatARecoveryHasReapplied`, on processes, and `TestRevocationListIgnoresOnlyDuplicatesOfListedRevocations`. Each fails without the fix.

**Cost.** The list keeps the reapplied versions of a name's revocation in memory.

**Still open.** A row with a new sequence counts as another principal's: that of a token which the shard found for a lost revocation by SHA-256, or of a name whose sequence the recovery had to raise. The operator can remove its `skip_reason`. `TestRevocationListRecognizesEveryReappliedRevocation` is expected to fail.

By the merge's code, the vault cannot decide these rows. Suppose that a returning store has the thief's revocation by SHA-256 and then the owner's by ID, and the vault has only the first. The merge writes the ID's row for the SHA-256 first, and then omits the owner's, because the ID is revoked. The vault archives the same rows with and without the owner's revocation. A raised sequence replaces the original in the same way. A fix must record the original revocations in the row, which changes its format.
