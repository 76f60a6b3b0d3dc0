# The check of an image repeated for ever, or waited without an alarm

This mechanism and its tests were later replaced by [unverified history](unverified-history.md).

**Found by** a model-run review, and reproduced in unit tests.

**Cause.**

- An image before a gap is never signed, so the node scanned the index for it again at least once a minute, until it expired.
- A check that lacked two agreeing stores reported nothing, although it blocked restores and expiry.
- An epoch's image that the check had discarded was derived again from the same unchecked source.

**Fix.** The comparison is repeated only when the image's extent has changed. A check that is still postponed 10 minutes after its start raises `maintenance_failing`.
A node that has discarded an image derives none from an unchecked state, until it restarts.

**Tests.** `TestImageBeforeAGapIsComparedOnce`, `TestCheckThatKeepsWaitingRaisesAnAlarm`, `TestDiscardedImageIsNotDerivedAgainFromAnUncheckedSource`.

**Cost.** None.
