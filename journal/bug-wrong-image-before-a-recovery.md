# The comparison across a gap misjudged images

This mechanism and its tests were later replaced by [unverified history](unverified-history.md).

**Found by** an independent model-run test of upgrades, and a model-run review of the same code.

**How it showed.**

- 67ce6ce built a wrong image, and a lossless recovery followed on a shard without writes. After the upgrade a restore from that image deleted accounts, with exit code 0.
- In a unit test, a right image was discarded if an earlier release had taken stores that returned to a backup for an ordinary gap.

**Cause.** A later state says something about an image only if it continues from it. Across an epoch, the only accepted evidence was a row that an entry after the image had written. Without an epoch, none was required.

**Fix.** A difference also counts if the missing interval of every later recovery starts after the image, and the later state has every write after the image or a newer one.
No difference counts if a row proves a rollback: it is older than the image's or than an archived write before the image, or it has one of the image's sequences with a later time.

**Failed attempt.** The first fix trusted the missing interval, and knew a rollback only by an older revision. A second model-run test returned the stores to a backup under an earlier release, whose recovery row then
reports no loss. An account that was deleted before the image, or created on the backup, made all copies discard a right image. The 42 right images of a `tessaly verify` run had not shown that.

**Tests.** `TestRevisionsOfALaterEpochCountOnlyIfItContinuesTheImage`, `TestRevisionsOfARolledBackStateDiscardNoImage`, `TestRollbackThatARecoveryDoesNotReportDiscardsNoImage`. The scenarios of both model-run tests were repeated on processes.

**Not fixable.** A record that the image lacks and a later state has was either omitted, or deleted and brought back by an unreported rollback. Without the evidence above, both leave the same bytes.
The copy then discards the image, which is a reported gap, unless a record that was written after the image is gone. In that case it serves the image, which may be wrong. `TestWrongImageIsToldFromAnUnreportedRollback` is expected to fail.

## A later deletion hid a wrong image

**Found by** a further independent model-run test. It created accounts after a wrong image, and deleted them after a lossless recovery. All copies then served the image, in 3 of 3 runs on processes.

**Cause.** Only the newest state was searched for a write after the image, and a row that it lacks counts as a possibly lost write.

**Fix.** A differing row also counts if the first image of a later extent has both that row and a row exactly as an entry after the wrong image wrote it. One image must have both, because any gap can hide a rollback.

**Rejected design.** The archived deletion alone is no evidence. It names only the key, and stores that returned to a backup may have created that account again.
So a record that is deleted before the vault takes the epoch's image still belongs to the case above that is not fixable.

**Test.** `TestDeletionAfterALosslessRecoveryHidesNoWrongImage`, which includes three rollbacks that must keep a right image. On processes, a build of 67ce6ce was patched to omit an account from an image.
After the upgrade, a restore deleted that account without the fix. With it all three copies discarded the image, and they kept a right one. Each case ran once.

**Cost.** If a difference lacks other evidence, up to one more scan of the shard's index for each later extent.
