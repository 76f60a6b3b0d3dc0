# A vault node answers probes while it starts

**Problem.** An earlier model-run prototype, not repeated here, found `/livez` silent during an index rebuild, and estimated 12 to 25 hours for 14 days of history. Progress was saved only for each finished shard, so a supervisor would restart the node for ever.

**Decision.** The HTTP listener serves from before the archive opens until after it has closed, and `/readyz` names the step. A longer probe timeout would only have moved the limit.

A replay records each manifest in the index's existing counter. The index loses only a suffix of its batches, so the counter never passes the records. A flush every 2 s bounds the lost work.
The counter stops at the first damage, because a resumed replay must find that again. Signing each loss at once would read the whole chain each time.

**Not taken.** With a block cache of 512 MiB instead of 64, that prototype's rolling verification made 57,000 reads instead of 2.3 million. That was not repeated, and the size is unchanged.

**Tests.** `TestProbesAnswerWhileTheArchiveOpens`, `TestRebuildResumesAfterAPowerLoss`, `TestResumedRebuildSkipsNoDamage`.
