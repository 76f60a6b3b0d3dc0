# Moves and snapshots could fill a store's disk

**Found by** a model-run review of the code (moves), and an independent model-run test on small disks (snapshots).

**How it showed.** A store returned with little more than `store.minimum_free_space` free, staged snapshots beside its old replicas, and exited with a full disk. The planner would also choose any target above that reserve, whatever the replica's size.

**Cause.** Neither knew how much space the copy needs.

**Fix.** Before it starts moves, the metadata leader asks the stores for their spare space and replica sizes, and counts the moves in progress. A snapshot ends with an error before it takes the space that flushes and the log need, and is repeated.

A first version refused every snapshot below a quarter of the reserve. An independent model-run test showed that a store with 238 MiB free then never took one of 100 KB, so that one more failure stopped revocations. The limit now depends on the snapshot's size.

**Tests.** `TestReplicasMoveOnlyToAStoreWithSpaceForThem`, `TestImportLeavesHalfOfTheReserve` and `TestSmallImportPassesOnALowDisk`. The finder's scenario on processes passes; a move onto a small disk was not run there.

**Cost.** One probe of every store before each batch of moves. A drain whose replicas do not fit waits, and the metadata leader logs why. A replica whose snapshot does not fit stays behind until space is added.
