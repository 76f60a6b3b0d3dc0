# An empty copy archived no new write until it had every epoch

**Found by** `tessaly verify --seed 41001 --faults all`: an erased copy needed 190 s for 24 minutes with 20 epochs.

**Cause.** The head moved through the other copies' history in order, with one image and two flush intervals of sleep for each epoch. The stores' pacing, which was a suspect, plays no part: they have none of those entries.

**Fix.** A copy that lacks at least two epochs takes the first image of the newest one, and follows the stores from there. A separate task takes the skipped epochs without pauses, eight shards at a time.
The gap before the newest epoch is not permanent until every other copy lacks the rest. Otherwise an operator who waits for only permanent gaps would erase the next copy too early.

**Measured** with 26 epochs, 4 shards and 575 MB of objects, alternately, on a host with a load average of 190 to 240:

| | Before | After |
|---|---|---|
| Lag below 3 s after | 60 s, 47 s | 4.9 s, 3.4 s, 3.2 s |
| Whole history after | 60 s, 48 s | 34 s, 43 s, 30 s |
| CPU | 12 s | 14 s |

The whole refill still takes as long as its data does, and `verify` waits for all of it before a rebuild.

**Tests.** `TestEmptyCopyArchivesTheNewestEpochFirst`, `TestSkippedEpochsAreNoPermanentGapUntilEveryCopyHasAnswered`.

**Cost.** A backfill reads its staged entries a second time. The source copy must be upgraded.

**The original run, repeated.** `tessaly verify --seed 41001 --faults all --duration 30m` at b0b5a61, on a host with a load average near 140, still failed `recovery`. The erased copy archived new writes, but
five minutes later it was still refilling older epochs, and the final read of all records exceeded its two minutes too. Whether a quiet host passes is not known. The one `restore_result` violation of that run was the checker's: its model lacked
[the rule](../docs/semantics.md#writes-during-a-restore) that a kept enable leaves deleted tokens deleted.
