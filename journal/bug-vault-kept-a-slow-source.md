# A vault copy kept a source that was current but slow

**Found by** a model-run test with 400 GB on 100 machines.

**How it showed.** The host of one follower withheld a quarter of its CPU time. A restore of 40 GB took 169 s, although the 64 shards without that
store were done in 65 s, and the vault's lag reached 31 s. That run was not repeated, so its cause remains an inference. A proxy of 200 KiB/s between one
store and one copy, under 1 MiB/s of writes, shows the same on processes: the lag grew to 34 s in 40 s, and the copy never changed its source.

**Cause.** A node ranked the stores by applied position, zone and name. It ended a stream only when that order changed, or after 3 s of silence, and then
reopened the same source if any entry had arrived. Backfills and images had only timeouts. Because of the name, one store also fed all of its shards.

**Fix.** Each stream measures its bytes and the time in which the node does not read it. The node leaves a [slow source](../docs/vault-storage.md#sources)
and records its rate for five minutes. A hash of shard and name orders equal stores.

| Option | Verdict |
|---|---|
| Leave whenever the head lags | Not built. A copy with a slow disk or link would change its source without end. |
| A minimum rate for entries | Not built. The necessary rate is the write rate, which varies by orders of magnitude. |
| **Seconds of history per second, and a return only for twice the rate** | Chosen. With all three links throttled, the copy changed twice and stayed. |
| The same window of 3 s for images | Not built. An image cannot resume, so a short delay would discard an hour. It is judged by its average. |
| Alternatives from the current order | Failed on processes. An image kept a store for 42 s, apparently because the head had moved that store to the end of the order after the image had listed its pairs. The alternatives are now the sources that the caller has yet to try. |

**Measured** on one shard and three shared cores, with one link throttled. Each figure is one run, and each range two.

| Case | Before | After |
|---|---|---|
| Lag after 40 s, 200 KiB/s | 33.6 s | At most 0.5 s, after a peak below 4 s |
| Start of a copy until it has an image of 24 MiB, 200 KiB/s | 60 s | 16 s |
| The same with 60 MiB at 1.5 MiB/s before, and 70 MiB at 1.8 MiB/s after | 50 s | 24 to 25 s |

**Tests.** `slowsource_test.go`, in virtual time: `TestHeadLeavesASlowStoreUntilItsMeasurementExpires`, `TestBackfillLeavesASlowStore`,
`TestStoreImageLeavesASlowStore`, `TestPeerImageLeavesASlowCopy`, `TestEqualStoresShareTheShards`, and those in which all sources or the node itself are slow.

**Cost.** A stream decodes two more entries every 3 s. A change of source discards the data in flight and pauses for one flush interval. A shard may
read from another zone for five minutes, and falls behind for about 4 s whenever it tries a source that is still slow.
