# A lost revocation covered a later token

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** After an undetected rollback and the runbook's procedure, a restore of an unused prefix revoked a replacement token.

**Cause.** Without a recovery the shard had used the lost sequences again, so the lost revocation's sequence was above the new token's.

**Fix.** A job [keeps to its range](bug-vault-key-revoked-outside-job.md). The sender also gives a time after each revocation, and the leader lowers its sequence below the first record that was created later, but never below an earlier one.
A job that returns to the revocation's own history keeps the sequence: it recreates tokens that the lower one would not cover.

**Test.** `TestLostRevocationSparesLaterRecordsWithLowerSequences`. On processes, the case passes with an unused prefix and with the token's own.

**Cost.** The leader scans the tokens of each lost revocation of a name or prefix, outside the write path.
