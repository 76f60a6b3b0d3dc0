# The revocation of a name visited all of its deleted UIDs

**Found by** a model's review of the code.

**Symptom.** With 100,000 deleted UIDs of one name that still have tokens, each revocation of that name held a gateway's shard lock for 8.8 ms. A batch has up to 10,000.

**Cause.** Every entry of a name carried the name's revocations, so that a check reads only one.

**Fix.** Only the at most four entries in the name's bucket carry them. The check of a token of any other UID reads one of those too. The revocation takes 0.5 µs (`BenchmarkRevocationOfANameWithManyUIDs`, one run each).

**Tests.** `TestRevocationOfANameWritesABoundedNumberOfEntries` failed before the fix. `TestNameWithManyUIDs` compares the answers with a model.

**Cost.** One more look-up in the check of such a token, which is invalid anyway.
