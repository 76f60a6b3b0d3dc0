# A pinned log displaced entries that the vault lacked

**Found by** a CI run. In `TestOutageThatExceedsEachDiskLosesAndRefusesNothing`, one store on a disk of 224 MiB discarded 95 entries that fewer than two zones kept, ten seconds after its start.

**Cause.** A gateway that catches up pins the Raft log for ten seconds, and a lagging follower holds it too, while the store also saves the same entries for the vault. So they take their space twice.
When that overdraws the margin, the store deletes its newest saved files. It still counts their entries as saved, so the log drops them when the pin moves on.
[Twelve flushes in level 0](write-amplification.md) had also taken most of the slack: the fullest store's free space fell to 47 or 48 MiB, against 68 or 69 with six.

**A first fix was not enough.** It was based on a log and on samples, and limited a pin to what a follower may hold once the backlog had half of its space. That is eight times `raft.retained_log_size`, or 4 GiB by
default, against a margin of 1 GiB. With a pin forced, 2 MiB of retained log and a budget of 32 MiB, a store with that fix lost 7 entries of a history of 28 MiB.

**Fix.** While saved entries exist, pins and followers together hold at most half of the disk space that is left to the log, or the retained log if that is more. Six flushes collect in level 0 if twelve would exceed a
tenth of the disk.

**Cost.** When a vault outage has nearly filled a disk, a follower or a copy of the state that falls more than `raft.retained_log_size` behind needs a new snapshot. At half of the budget a large disk now allows a longer
pin than the first fix did. With the default memtable, a disk below 7.5 GiB compacts as often as before.

**Test.** `TestPinnedLogDoesNotDisplaceABacklogThatFits` forces the pin.
