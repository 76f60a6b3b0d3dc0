# A store in a crash loop was never replaced

**Found by** a model-run review of the code.

**How it showed.** Only in a test of the planner: a store that answered one probe between its crashes kept its replicas for good, so its shards ran on two voters.

**Cause.** `placement.replace_store_after` counted from the last successful probe.

**Fix.** It counts from the first failure after the store was last reachable for 3 s, which is also the condition for receiving replicas. A store that stays up longer than that between crashes still keeps its replicas.

**Test.** `TestStoreThatAnswersBetweenCrashesIsReplaced`.

**Cost.** None.
