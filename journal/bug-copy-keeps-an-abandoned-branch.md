# A copy kept an abandoned branch restorable

**Found by** a model-run test on real processes, after [the fix for the approval](bug-idle-entries-won-among-the-copies.md).

**How it showed.** A lagging copy had followed rolled-back stores, and the recovery rightly continued from another copy. The first copy still listed the time of the writes that it lacked as restorable.
With the other copies down, a restore to that time with `--allow-missing-copies` enabled a disabled account again, in 2 of 2 runs. With all copies up, it was right in 2 of 2, probably because another copy was asked first.

**Cause.** The copy crossed into the new epoch by an image, and kept its branch as the history before that. Nothing compared that branch with the recovery's source.

**Fix.** The copy compares each interval before an epoch boundary with the last committed position of the recovery's source. Sequences and commit times increase together, so an own entry with no higher sequence
and a later time is of another history. If the source ends in a gap, the discontinuities of the image after that gap decide. The copy refuses the times after its last entry that precedes the source's end,
and lists them as an `epoch_boundary` gap. Nothing is stored, so this also covers earlier recoveries whose row has a committed sequence.

| Option | Result |
|---|---|
| Compare the hashes at the source's end | Not built. They also differ after a former leader's uncommitted entries, and when the source is the rolled-back side, where the copy's states did exist. |
| Sign a clock mismatch for those times | Not built. It names the wrong cause, other copies can adopt it, and `accept-commit-times` would end it. |
| Cut the extent in the manifest | Not built. The branch's entries and revocations must stay readable. |
| **Derive the times from the recovery row** | Chosen. Both cases on real processes now refuse the restore and name the gap. |

**Tests.** `TestCopyRefusesATimeWhoseWritesItsBranchLacks`, `TestCopyRefusesAnImageOfAnAbandonedBranch`, `TestCopyKeepsItsTimesUnlessItLacksCommittedEntriesOfTheSource` and `TestStatusReportsAnAbandonedBranchAsPartOfTheBoundary`.
The first one's recovery row lacked the committed position that every store writes, and now has it.

**Cost.** A process reads at most three rows and makes one search by time for each interval before a boundary, and caches the result. A status waits at most 1 s for those reads, and omits a branch that it could not read;
a restore then reads again, or fails. If the rolled-back stores took writes of their own, no restore reaches those either, because their states lack the source's writes.

**Not covered.** The comparison relies on commit times. It misses a branch whose stores' clocks went back with them, to before the source's end.

A model-run test with random rollbacks met the same bug. With the fix, its lagging copy reports the times of the missing write as a gap.
