# A vault outage stopped writes on small disks

**Found by** an independent model-run stress test. It killed the vault and overwrote one document, until every shard refused writes with 1 MiB of live data.

**Cause.** The backlog could grow until a fifth of the disk, at most 8 GiB, was free. Writes stop at `store.minimum_free_space`. Neither rule knew the other, so the backlog won whenever the setting was the larger one.

**Fix.** The backlog leaves the sum of both. Their maximum is not enough: the log is truncated once a second, so the free space would cross the minimum again and again.

**Test.** `TestVaultOutageStopsNoWriteOnSmallDisks` writes 600 MiB to 640 MiB disks.

**Cost.** On a disk that limits the backlog, it is smaller by `store.minimum_free_space`, so the vault's gap begins that much earlier.
