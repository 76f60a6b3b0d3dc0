# Later writes hid the rows that an image lacked

This mechanism and its tests were later replaced by [unverified history](unverified-history.md).

**Found by** a model-run review of the argument that [an overwritten wrong row](bug-wrong-image-confirmed-itself.md) cannot be found, and reproduced with a vault node in a test process.

**How it showed.** An image lacked an account that was updated later. The state after that update equalled the stores', so the only copy signed the image, and a restore to before the update would have deleted the account.

**Cause.** The check compared only states. An entry also records its operations, and an update proves that the record existed.

**Fix.** The check reads the first write of each account and token after the image. An update or deletion of a row that the image lacks contradicts it, and so does the creation of an account that it has.
A batch may create and delete one row, so the entry must have only one mutation of it. On 44 right images of a `tessaly verify` run the check found nothing.

**Still not fixable.** An outdated value that was overwritten, since no entry records the value that it replaces. The sweep and restores are not used as evidence.

**Tests.** `TestOnlyCopyFindsAMissingAccountThatWasUpdatedSince`, `TestFirstLaterWriteContradictsAnImage`.

**Cost.** One more scan of the index before such an image serves restores. It reads a frame for each row whose first write was part of such a batch.
