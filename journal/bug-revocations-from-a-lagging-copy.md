# A list of revocations came from a lagging copy

**Found by** an independent model-run test of the operator's tools. While one copy caught up after an outage, `vault revocations` listed 7 of 16 tokens with exit code 0.

**Cause.** The copy that was newest for shard 0 served every shard.

**Fix.** Each shard selects its own newest copy.

**Test.** `TestRevocationsComeFromEachShardsNewestCopy`.

**Cost.** Every copy computes the first page of every shard.
