# An epoch discarded the vault's backlog

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** After `trust-disk` on intact disks, the writes that the vault had not pulled were a permanent gap. So were those between the command and `vault epoch open`.

**Cause.** Starting an epoch resets the Raft log, and only a snapshot saved its unarchived part first. The vault then resumed from an image of the present.

**Fix.** A store saves that part before it starts, joins or leaves an epoch, and the uncommitted end only once that has become history. The recovery row names the position that the epoch continues. A copy that has this position
writes the epoch's first image from its own rows, and follows the entries from there, through several epochs if it missed several.

The first version let a copy withdraw the opened epoch: the saved entries extended its head, and its last poll of the store predated the recovery. It now reads the recovery row before it withdraws.

A backlog that only an absent store had was still lost if the epoch was opened first: it became part of the boundary, which no store may fill, since no archived hash ends it. But the recovery row has the source's hash. A copy now takes the entries
that lead to it, and those since the epoch's start, before it acknowledges anything. The rest is an ordinary open gap, and once that is filled the copy derives the epoch's first image. Holding the acknowledgements at the boundary instead would have kept every store's log for ever.

If no reachable store had even the source's entry, nothing divided the boundary. The copy now signs the source's position as an empty extent (`TestEntriesBeforeAnEpochAreAGapAlthoughNoStoreHasTheLastOne`, with mock stores).

An independent model-run test of the recoveries found that a drained store discarded its backlog, because only a replica could serve saved entries. A store now serves them without one.

The test of the absent store had failed once under the race detector, and its marker was loosened on a guess. A saved log of another run shows a failure in its set-up: `vault status` gave up after one TLS handshake of over 2 s. Vault commands now repeat that for 10 s.

**Test.** `TestTrustingIntactDisksLosesNoHistoryAndNeedsNoAcceptance`, `TestBacklogOfAStoreThatReturnsAfterTheEpochOpenedIsArchived`, `TestForcedRecoveryKeepsTheBacklogOfADrainedStore`, `TestVaultCommandOutlastsSlowHandshakes`.

**Cost.** The shard is down while its backlog is copied; that was not measured with a large one.
