# A wrong image was confirmed by a copy of itself

This mechanism and its tests were later replaced by [unverified history](unverified-history.md).

**Found by** an independent model-run test of [the comparison between copies](bug-wrong-image-without-earlier-history.md).

**How it showed.** An earlier release built a wrong image on a divided copy, lost the history before it, and refilled the other copies from it. After the upgrade all copies agreed,
and a restore deleted 24 of 40 accounts with exit code 0.

**Cause.** Agreement between copies counted as evidence, and an imported image was never checked. The mark `checked` was also set on an image that was built on an unchecked one. Restores read an image during its check.

**Fix.**

- The mark has a new field number, so every image of an earlier release is unchecked, imported or not. An image gets it only from a checked state: one built on it, sent to another copy, or derived for an epoch inherits it.
- The first image of a run of entries is always compared with two stores, or with a later checked image. Another copy can only contradict it. A copy of an earlier release sends its whole state for that.
- No restore reads the image before that comparison, and it replaces no later image.
- Only the image that differs is discarded. The next one is then checked against the same digest, because it may be right.
- Any contradiction between copies refuses restores, also by one against two. It covers only the times before the stores' state, and expires with them.
- A gap keeps an image from being compared with the stores. Every write gives an account or token a new revision, so the rows with an older revision must still be as the image has them.
  That finds missing and outdated rows, but not surplus ones, so such an image is never signed.

**Not chosen.** Refusing all history before a gap would have ended restores across every recovery from before the upgrade. A recovery's `missing_since` does not prove that its epoch continues an image, since two histories can cover the same time. It was [later used](bug-wrong-image-before-a-recovery.md) nevertheless.

**Not fixable.** If every wrong row was overwritten [without contradicting the image](bug-overwritten-rows-hid-a-wrong-image.md), and no reachable copy has another state, all machines hold the same bytes as after a history in which the image was right.
`TestOnlyCopyFindsAWrongRowThatWasOverwrittenSince` is expected to fail. A rebuild has no stores to compare with, so it [refuses an unchecked state](bug-rebuild-took-an-unchecked-image.md).

**Tests.** `TestWrongImageIsNotConfirmedByACopyOfItself`, `TestImageServesNoRestoreBeforeItsCheck`, `TestWrongImageBeforeAGapIsFoundByTheRevisionsAfterIt`, `TestImageThatAnotherCopyContradictsServesNoRestore`, and `history/baseimage_test.go`.

**Cost.** A copy whose history no longer starts with the cluster's reads the registry once from two stores, and from each copy that is not upgraded. It serves no restore meanwhile. That was not timed at the full size.
Two stores that lie alike during that comparison make the copy discard right images; its entries and objects stay.
