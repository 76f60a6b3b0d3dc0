# A starting vault node planned only some shards

**Found by** an independent model-run test of the vault. A review suspected the same of `hold add`.

**How it showed.** Just after a node started empty, `restore plan` counted a fraction of the accounts, with exit code 0 and no warning.

**Cause.** The node published each shard as it created it, and plans, holds, approvals and job runners all took the list for complete.
A node that was given more shards had the same partial list until it reached a store, and reported itself initialized meanwhile.

**Fix.** In the archive, once for all callers: new shards appear together, and a node that knows its cluster creates the missing ones before it serves.

**Test.** `TestArchiveListsAllOwnedShardsOrNone`.

**Cost.** None.
