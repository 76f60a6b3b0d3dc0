# A wrong image without earlier history was never detected

This mechanism and its tests were later replaced by [unverified history](unverified-history.md).

**Found by** a model-run review of [the fix for divided copies](bug-index-of-another-chain.md), and shown with vault nodes in one test process.

**How it showed.** An earlier release could build a wrong image. If the history before it had expired or was lost, restores used it, and later images were checked against it.

**Cause.** Nothing within a copy contradicts such an image. Refusing all of them is no fix: every copy that is older than its retention starts with one, and nearly all are right.

**Fix.** The node compares a digest of its state with each other copy's, at the oldest sequence that both have. Nothing expires meanwhile.

| Other copies | Then |
|---|---|
| One agrees, and none differs | The image is signed as checked. |
| One differs, or none has that history, or none answers for an hour | The present state is compared with an image of two stores. If it differs, the images of that extent are discarded, and the usual repair takes another copy's or the stores'. |
| One differs, none agrees, and the stores show no difference | Restores from that history are refused, with an alarm. |

A majority of copies discards nothing, because two of them may have been refilled from one wrong copy.

**Superseded.** A wrong image that another copy had taken confirmed itself, so [the stores now decide every case](bug-wrong-image-confirmed-itself.md).

**Tests.** `TestWrongImageWhoseEarlierHistoryIsGoneIsNotRead`, which now has stores and other copies, `TestRightImageOfTheOnlyCopyStays` and `TestImageThatAnotherCopyContradictsServesNoRestore`.
`TestOnlyCopyFindsAWrongRowThatWasOverwrittenSince` is expected to fail.

**Cost.** Once after the upgrade, up to four scans of each copy's index. A vault of one copy reads the registry from two stores instead.
