# A vault copy took needless images after an outage

**Found by** a model-run test on nine stores, in which 10 of 72 shard copies took an image although the backlog was complete.

**How it showed.** Nothing was lost. But an image is as large as its shard, two stores must send it, and it stays locked for the retention period.

**Cause.** The voters share a large backlog, so as few as two of six have a shard's next entry. If those had not answered yet, the copy continued after a gap, which is right, and at once asked for an image.
The backfill closed the gap moments later. A node that knows the stores only through seeds starts its shards after a poll of only those.

**Options.** Only the last one was built.

| Option | Result |
|---|---|
| Wait before the gap is opened | Full stores keep discarding entries meanwhile. |
| Take the image once the gap is permanent | A store that stays down would keep all new history unrestorable. |
| Let the repair ask for the image, 10 s after the gap | Every real gap would cost 10 s of restorable time, and a repair pass waits for the backfills of the other shards. |
| **Ask the sources again before the image** | The image waits while a source has the gap's first entry, for at most a minute, and while a store is silent, for at most 3 s. |

**Test.** `TestGapThatALateStoreClosesCostsNoImage` fails without the wait. On nine stores with nine shards and six voters, six stores were paused until a second after the returning copies had logged their first gap.
In three alternating runs, 9, 6 and 9 gaps cost 9, 6 and 9 images before the fix. After it, 6, 9 and 3 gaps cost none.

**Cost.** If the gap is real and a store is down, the restorable times start about 3 s later. They start up to a minute later if a late source has only the gap's start, and its backfill takes that long.
A store that answers after more than 3 s still costs an image.
