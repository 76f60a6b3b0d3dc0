# After a recovery, a reissue restored the thief's scope and document

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A stolen token added a scope, overwrote the document and revoked the account. A forced recovery lost the operator's restore, or only the thief's second write. `token reissue` then recreated the account with the thief's changes.

**Cause.** A version from an image has no principal, so the list took it for another principal's write. The same mistake trusted a thief's write in a gap, and undid an archived deletion that the recovery had lost.

**Fix.** `vault/revocations/versionorigin.go` classifies each version from the start of the interval on. An image's row that equals an earlier version is a rollback, and changes no field. Any other that may have been written since that start gives the record, and an account's tokens, the `skip_reason` `unknown_writer`. So does an entry whose previous state the vault lacks.

**Failed attempt.** An independent model-run test found two regressions in the first version, on processes.
It ignored every write after one of an unknown writer, so the line lacked the operator's later removal of a scope, or deletion. The reason for a review is now separate from the replay.
It also kept another principal's lost write without a `skip_reason`, although that may be the thief's second token, and a restore after the recovery has nothing to revert. Such a record is now `lost_write`. A lost restore needs no review.
A further test found that an account with either reason, or with a lost deletion, gave way to the thief's later account of that name. The selection now prefers the stored account (`TestRevocationListPrefersTheOriginalAccountDespiteItsSkipReason`).

**Tests.** `TestRevocationListAppliesTheWritesAfterAnUnknownWriter` and `TestRevocationListSkipsRecordsWithALostWriteOfAnotherPrincipal` fail on the first version. `TestRevocationListOmitsSuspectChangesThatARecoveryReinstates`, `TestRevocationListKeepsADeletionThatARecoveryLost` and `TestRevocationListSkipsRecordsWithAnUnknownWriter` fail without the fix.

**Cost.** A legitimate write in a gap, or one that a recovery lost, needs the operator's review too. The list reads a row's history again for each image that changes the row.

**Open.** That test also found that a record whose creation a recovery lost has no `skip_reason`, as before this fix. `token reissue` refuses its line. No fix was tried (`TestRevocationListSkipsARecordWhoseCreationARecoveryLost`, expected to fail).
