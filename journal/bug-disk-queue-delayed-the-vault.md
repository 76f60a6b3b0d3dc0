# The vault's disk queue had no bound on a wait

**Found by** a model-run benchmark and review. During a restore the vault's lag p99 was 1.1 to 1.4 s, against a limit of 1 s. And one request that never ended blocked the process's other writes, or its other bulk reads.

**Cause.** [The queue](bulk-disk-bursts.md) admits a third of the waiting bytes, but each shard offers only its next 128 KiB. So twelve shards that are behind get three requests at once, however large their frames are,
and up to four shards get one.

**Fix.** A frame's writes wait at most 100 ms in all, and a bulk read at most 1 s. If no request has started or ended for 100 ms by then, those in progress stop counting.

**Tests.** In `TestQueueDelaysAFrameByABoundedTime`, twelve shards write frames of 2 MiB to a disk that takes 15 ms for each request. A frame took 0.9 to 1.0 s of virtual time before, and takes at most 0.34 s now.
`TestStalledRequestDelaysOnlyOneOther` covers the stall.

**Cost.** While the vault is behind, it has up to 128 KiB in progress for each shard, so revocations on a shared, saturated disk may slow down. Neither that nor the lag during a restore was measured again.
