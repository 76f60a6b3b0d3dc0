# Two fixes failed beside stores of release 31139cc

**Found by** a model's review of the changes since that release, and then shown on processes with its binary. The fixes were written before format level 3 was released without them.

| How it showed | Cause | Fix |
|---|---|---|
| The second of two overlapping withdrawals returned, and writes of the admin token then committed on a shard with a 31139cc leader. | A new leader appended a commit time to `withdrawn_account`, and the earlier release fenced that text as a name. | The time has its own field, which the earlier release ignores. |
| `recovery accept` on an upgraded node succeeded, and tokens under a revoked prefix were valid. | It skipped the stores that lack `ReadSharedRevocations`. As leaders they would also ignore the rows. | It refuses until they are upgraded or stopped. |

Neither depends on a format level.

The other changes are safe. Only a leader evaluates, and an entry holds its mutations, so no replay differs. The earlier release hashes and stores `token_group` without reading it,
reads only the presence of a `KindFormerAdmin` row, and takes the announcement of a large batch for an empty one. Its vault archived a 900 kB entry with a token group from an upgraded leader.

**Tests.** `TestEarlierWithdrawalTimeIsSeparateFromTheAccountName` and `TestStoreThatCannotSendSharedRevocationsFailsTheMerge`.

**Cost.** Three protobuf fields. An acceptance needs every running store upgraded. One that a 31139cc node handles still takes nothing from the other shards.
