# An acceptance waited for every shard, and a large one never ended

**Found by** a model-run review, and a model-run test on 30 machines.

**How it showed.** `recovery accept` left the serving shards in quarantine until the last shard had formed. With 100,000 recent revocations by SHA-256 it failed after its five minutes.

**Cause.** The command waited for all shards. The merge of the shared revocations ran inside one call, so it ended with each timeout, failover or change of a leader, and the next call read everything again. Each store also sent a row once for each of its replicas. After the acceptance, every shard forwarded all rows to every other one, and again in each term.

**Fix.**

- The first reachable store runs the merge in the background, without a timeout, and repeats a failed batch. Calls through any node poll it. Only a call ends the quarantine, so an interrupted command accepts nothing later.
- A result serves for 15 s, and only while the same stores answer and no further vault copy has sent its revocations.
- A process sends each batch to a shard once. After a restart, the shard finds the rows that it has, and writes nothing for them.
- The command accepts each shard once it serves.

**Why a forming shard can delay the others.** Its vault copies and abandoned replicas cannot send their revocations before it serves, and one of those may be a prefix revocation that every other shard has lost. So a seed records the reachable copies whose history its first state includes. The server refuses an acceptance while another recovered shard may lack revocations of a reachable copy or store. A restarted seed has no such record, and the acceptance then waits for its shard.

**Options that were not built.**

- A cursor in the recovery row would be valid only for one set of rows, which changes when a store returns.
- A merge on each shard's leader would read all stores once for each leader.
- A merge on the called node would run on several at once, because the client fails over.

**Wrong guess.** The background merge alone seemed enough. With 100,000 revocations, eleven shards were accepted first, and their forwarding then slowed the merge of the twelfth. That run took 173 s, and led to the fingerprints of the batches.

**Measurements.** Three stores on four cores of a busy machine, 12 shards and no vault, one run each.

| Revocations by SHA-256 | 61c3ceb4 | With the fix |
|---|---|---|
| 10,000 | 13.1 s | 4.2 s |
| 100,000 | Fails after 300 s | 125 s |

With 10,000, the command and the merging store were also killed after 2 s. The repeated command succeeded 1.7 s later.

**Tests.** `TestMergeOutlastsItsCallsAndItsResultExpires`, `TestAcceptanceNeedsTheRevocationsOfAFormingShard`, `TestAcceptanceTakesEachShardOnceItServesUnlessItLacksEarlierWrites` and `TestAcceptanceResumesItsMergeAfterARestart`.

**Cost and limits.** A refused `--missing-since` can now follow the acceptance of the shards that it covers. Each batch of 500 new revocations by SHA-256 still scans the shard's token markers, so the time grows faster than their number.
