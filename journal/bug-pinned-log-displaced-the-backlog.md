# A pinned log displaced entries that the vault lacked

**Found by** a CI run. In `TestOutageThatExceedsEachDiskLosesAndRefusesNothing`, one store on a disk of 224 MiB discarded 95 entries that fewer than two zones kept, ten seconds after its start.

**Cause**, inferred from that log and from samples of six further runs, none of which failed. A gateway that catches up pins the Raft log for ten seconds, while the store also saves the same entries for the vault.
One sampled store had 76 MiB of log instead of 25. Pins yielded only below 20 MiB of free space, but the backlog is discarded below 32.
[Twelve flushes in level 0](write-amplification.md) had also taken most of the slack: the fullest store's free space fell to 47 or 48 MiB, against 68 or 69 with six.

**Fix.** Pins yield once saved entries exist, and they and the log take half of their disk space. Six flushes collect in level 0 if twelve would exceed a tenth of the disk.

**Cost.** During a long vault outage, a copy of the state that falls more than eight times `raft.retained_log_size` behind starts again. With the default memtable, a disk below 7.5 GiB compacts as often as before.

**Test.** The same one, which meets a pin only now and then. No test forces that case.
