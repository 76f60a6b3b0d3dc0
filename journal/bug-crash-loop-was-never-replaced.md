# A store in a crash loop was never replaced

**Found by** a model-run review of the code.

**How it showed.** Only in a test of the planner: a store that answered one probe between its crashes kept its replicas for good, so its shards ran on two voters.

**Cause.** `placement.replace_store_after` counted from the last successful probe.

**Fix.** It counts from the first failure after the store was last reachable for 3 s, which is also the condition for receiving replicas.

That first fix missed a store that stays up longer between its crashes. Its failures now form one outage until it has been reachable for `replace_store_after`. With five failures over at least that time, it loses its replicas, and gets
others only if a drained or dead store has no other target. Without the count, two restarts four minutes apart could have moved every replica.

**Test.** `TestStoreThatAnswersBetweenCrashesIsReplaced` and `TestStoreThatIsStableBetweenCrashesIsReplaced`.

**Cost.** A link that fails as often looks the same, and moves replicas too.
