# The vault reports history as unverified instead of judging old images

**Problem.** 67ce6ce and 3c33107 could build a wrong image on a copy that was divided and joined. If history precedes such an image, replaying it gives the exact answer.
If none does, e4225d2 collected indirect evidence: state digests of the stores and the other copies, revisions across gaps, and each row's first later write. It then signed
the image as checked, or discarded it. That took about 600 lines and several rounds of fixes, and two expected-failure tests showed that it was still wrong both ways:

- A wrong row that was [overwritten since](bug-overwritten-rows-hid-a-wrong-image.md) leaves no evidence, so a wrong image was signed, and served wrong restores.
- An [unreported rollback](bug-wrong-image-before-a-recovery.md) leaves the same bytes as a wrong image, so a right image was discarded, and history was lost.

| Option | Result |
|---|---|
| More evidence | Both cases are undecidable. |
| Trust every old image | A restore can be silently wrong. |
| Discard every old image | Up to 14 days of mostly right history are lost. |
| Sign an image if it leads to the stores' state | This is the first failure above. It only proves the states from the comparison on. |
| Take one new image, and label what precedes it (chosen) | Nothing is lost, and nothing is wrong without the operator's consent. |

**Design.** While the head rests on an unchecked image, the copy takes an image on which two stores agree. The states before it are `unverified_intervals` in the status.
A plan or an approval that needs one fails without `--allow-unchecked-image`. The interval is computed from the signed images, so there is no verdict to store or
to lose in a restart, and it expires like other history. The exact replay of an image that has history before it stays.

**The new image needs a sealed position.** The stores send their current state, which is ahead of the archive. Storing it there, as after a truncation, would open
a gap. So the copy waits until it has archived that position, compares the hash, and then stores the rows. It asks for an early seal, because the regular one would cost up to 15 s for each shard in turn.

**An approved job continues.** The approval records `requires_checked_images` rather than the flag. An approval of an earlier release lacks the field, so the upgrade does not stop a half-applied restore.

**Cost.** A right image now needs the flag too, until it expires. The copy stores one more image for each affected shard; e4225d2 transferred the same image only to hash it.

**What remains.** An image that e4225d2 has already signed wrongly looks checked until it expires.

**Tests.** `TestHistoryOnAnUncheckedImageIsKeptAndUnverified` replaces both expected failures, with a right image, a wrong row and an overwritten one.
`TestReleasedDataOpensWhole` checks the status, the refusal and every second's restore on the real data of the releases.
