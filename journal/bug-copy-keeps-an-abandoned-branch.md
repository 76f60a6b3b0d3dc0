# A copy keeps an abandoned branch restorable

This bug is open, and no fix has been tried.

**Found by** a model-run test on real processes, after [the fix for the approval](bug-idle-entries-won-among-the-copies.md).

**How it shows.** A lagging copy has followed rolled-back stores, and the recovery rightly continues from another copy. The first copy still lists the time of the writes that it lacks as restorable.
With the other copies down, a restore to that time with `--allow-missing-copies` enabled a disabled account again, in 2 of 2 runs. With all copies up, it was right in 2 of 2, probably because another copy was asked first.

**Cause.** The copy crosses into the new epoch by an image, and keeps its branch as the history before that. Nothing compares that branch with the recovery's source.

**A possible fix.** If the copy's discontinuities exclude the source's end, it should refuse the times from the divergence to the epoch. Today a copy can refuse only the times of a gap or of a wrong clock.

**Test.** `TestCopyRefusesATimeWhoseWritesItsBranchLacks`, which is expected to fail.
