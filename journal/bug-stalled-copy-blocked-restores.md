# One copy's stalled bucket blocked every restore

**Found by** a model-run test with a paused MinIO.

**How it showed.** `restore plan` and `run` printed nothing for 330 s, although two copies were complete. If the stalled copy could answer from its disk, its incomplete plan won. `approve` and `recovery approve` could hang in the same way.

**Cause.** These calls grow with the data, so they had no timeout. The command asked the copies in the profile's order, and the stalled node still answered keepalives.

**Fix.** The history's scans report their progress, and a node ends a plan, an approval, a search for earlier writes or a shard's transfer after 15 s without any. A wait for a store or for the caller does not count.
The command asks a further copy for a plan after `--timeout` or after a worse answer, and prefers a complete plan. `recovery approve` goes on to the copies with the same state, and tries a copy that has failed last for the remaining shards.

| Option | Verdict |
|---|---|
| A fixed timeout | It would fail every large plan. |
| Order the copies by their status | A bucket can stall after the status, and a full scan may be its first read. |
| Wait for the other copies for a multiple of the first one's time | The one copy that has many lost revocations to send is legitimately the slowest, and must not be passed over. |
| Shorter timeouts on the bucket's requests | They miss a stalled disk. |
| **End a call without progress in the node** | Chosen |

**Limits.** `recovery approve` never falls back to an older state by itself, because that loses writes. A node of 61c3ceb4 ends no call, so it is passed over only if another copy has a complete plan.

**Tests.** `TestBestPlanWinsOverStalledAndIncompleteCopies`, `TestApprovalWithAPlanOutlastsTheTimeoutButNotAStalledCopy`, the tests of package `watchdog`, and `TestRebuildPassesOverACopyWhoseStorageHasStalled` on real processes.

**Cost.** A plan that takes longer than `--timeout` runs on a second copy too, and on the third after twice that. If no copy has a complete history, all compute the plan. A stalled copy delays a plan by `--timeout`, and the approval by that again.
