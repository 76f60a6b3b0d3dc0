# A flood filled the stores' disks between two samples

**Found by** a model-run test. A bulk load on a local cluster, whose six processes shared a disk of 5 GiB, ended with every store exiting in a flush.

**Causes.** A store sampled its free space once a second, and its peers learned of a shortage up to 0.7 s later. The disk lost up to 300 MiB/s meanwhile. The sample also ignored
what had been acknowledged but not yet written: the memtables and the apply queue, up to 512 MiB. And writes that had been admitted before the shortage, up to another 512 MiB for each leader, still ran.

**Fix** (`store/diskcredit.go`).

- The space that is compared with the minimum, and that the backlog may use, excludes the unflushed entries.
- A store samples four times a second while it commits, and reports the result in its probes.
- A leader turns each report into a limit for its counter of committed bytes: the value at which that disk would be at half of the minimum. It admits an ordinary write only while the counter, plus
  its writes in progress times the number of leaders, is below the limit of a majority. A report that is late therefore allows no more than one that is on time.
- An entry counts twice, for the log and the state. If the store's disk has lost more than that for each byte in the last 8 s, the factor follows, up to twelve.

| Option | Why not |
|---|---|
| Only sample more often | It does not bound the writes that were already admitted. |
| Divide the space among the shards | One busy shard would be refused with most of the disk free. |
| Set the limit at the minimum itself | The writes would approach it ever more slowly, and the status, the early sweep and the reclamation would never start. |

**Test.** `TestUnpacedFloodStopsBeforeTheDisksAreFull` sends 96 concurrent writes of 1 MiB to disks of 256 MiB with a minimum of 48 MiB. Without the fix, a store exits in a flush.

**On a shared disk** each store still counts only its own unflushed entries. Six processes on 2,500 MiB, with a minimum of 256 MiB, were loaded until they refused, once for each build. Before, the disk went
down to 5 MiB and a store exited. Now it went down to 35 MiB, and none did.

**Cost.** Three atomic reads for each write. With the default minimum, a flood is slowed only when it would take the space down to half of the minimum within about a second.
Revocations are never refused, so they can still fill a disk, and so can a store that is low while a majority is not.

**A follow-up.** The credit is computed up to a second apart from the shortage. So a shard whose stores were already below the minimum was sometimes refused with the message
about writes in progress, and `TestNearlyFullDisksAreKeptForRevocations` failed once. A limit from a disk at its floor now gives the message of the shortage.

## Two holes in the reservation

**Found by** CI, where all three stores of `TestUnpacedFloodStopsBeforeTheDisksAreFull` exited with a full disk. They had taken 165 MB of entries where 116 MB fit.

| Hole | Fix | Result |
|---|---|---|
| A store that had just started knew no majority's disks, and had no limit until its next sample. | Its own disk is the limit meanwhile (`TestFloodIsLimitedBeforeAMajorityHasReportedItsDisk`). | This was the first guess, and not enough: 4 of 24 runs on a saturated machine still failed. |
| An idle store measured its disk once a second, but a leader took each report to be at most 250 ms old. So the start of a flood was never charged. | Stores always measure every 250 ms, and the rule for idle ones is deleted. | 48 of 48 runs passed. |

**Cost.** Three more `statfs` calls a second on an idle store.
