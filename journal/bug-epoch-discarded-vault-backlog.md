# An epoch discarded the vault's backlog

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** After `trust-disk` on intact disks, the writes that the vault had not pulled were a permanent gap. So were those between the command and `vault epoch open`.

**Cause.** Starting an epoch resets the Raft log, and only a snapshot saved its unarchived part first. The vault then resumed from an image of the present.

**Fix.** A store saves that part before it starts, joins or leaves an epoch, and the uncommitted end only once that has become history. The recovery row names the position that the epoch continues. A copy that has this position
writes the epoch's first image from its own rows, and follows the entries from there, through several epochs if it missed several.

The first version let a copy withdraw the opened epoch: the saved entries extended its head, and its last poll of the store predated the recovery. It now reads the recovery row before it withdraws.

**Test.** `TestTrustingIntactDisksLosesNoHistoryAndNeedsNoAcceptance`.

**Cost.** The shard is down while its backlog is copied; that was not measured with a large one. A backlog that only an absent store has is archived only if that store returns before the epoch is opened
(`TestBacklogOfAStoreThatReturnsAfterTheEpochOpenedIsArchived`, expected to fail). A copy fills an epoch boundary only from other copies, because no archived hash ends it, so one store could forge the entries.
