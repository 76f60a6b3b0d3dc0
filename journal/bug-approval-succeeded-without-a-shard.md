# `recovery approve` succeeded although a shard still waited

**Found by** a model's review, and reproduced on processes.

**How it showed.** The store that takes one shard's state was down. The command sent the other shards, printed a warning, and exited with 0.

**Cause.** Only that store reported the shard as waiting. A rebuild always has unreachable former stores, so those were only warnings.

**Fix.** Every store names the receiver of each waiting shard. If that one does not answer, the command sends the rest, names it, and exits with 1.

An independent model-run test of recoveries then saw the same result once with every store running, directly after `recovery rebuild`, and not in four more rebuilds. By reading, the receiver
can answer before it has the new topology. So it now counts only if it names itself. That this was the cause of that one run is not shown.

**Test.** `TestApprovalFailsWhileTheSeedOfAShardIsDown` failed before the fix. `TestSeedThatAnswersWithoutTheRecoveryIsUnconfirmed` is a unit test of the second case, and fails if any answer counts.

**Cost.** Two protobuf fields, which an earlier release leaves empty.
