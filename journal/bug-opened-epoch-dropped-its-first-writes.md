# An opened epoch dropped its first writes

**Found by.** Two model-run tests, of the operator's tools and of recorded histories.

**How it showed.** After `recovery force --without-vault` from a former leader, `vault epoch open` signed all 20 writes since the recovery as a permanent `epoch_boundary`. A copy that returned after `trust-disk` permanently lacked
40 writes that both other copies had.

**Cause.** A copy that could not derive the epoch's first state signed everything up to a store's image as the boundary, and narrowed that afterwards. The narrowing ran once, only for some sources, and stopped at the first store that
had any entries. Until then, `vault events --follow` could pass the whole interval as permanent. The former leader's last entry had never committed, so no archived state equalled the source.

**Fix.** The manifest of the image also signs each recovery's source and start, whose hashes are in the image's recovery row. Only the sequences between those two are a boundary. The rest are ordinary gaps, which hold the
acknowledgements and stay open until every store and copy has answered. That replaced the separate narrowing and its rule for acknowledgements. A boundary that 61c3ceb4 has signed is cut at its epoch's start too.

To make the times restorable, the copy finds the last state that it shares with the source, and applies the source's further entries, which the stores save. It acknowledges nothing to a store of a later epoch, so they are still there.
Keeping the epoch's whole first state on the stores would cover more cases, but pins a second copy of every shard for as long as the vault is away.

An uncommitted source would reject the acknowledged entries that another copy has at the same sequences. If a copy contradicts it, the gap before the source rejoins the boundary, and takes that copy's entries. The first version tried the other copy's images before that, and took one for each entry.

**Tests.** `TestEpochWhoseSourceHasOtherLastEntriesIsRestorableFromItsStart`, `TestFirstEntriesOfAnEpochAreAnOpenGapUntilAnotherCopyHasAnswered`, `TestUncommittedSourceDoesNotRejectTheEntriesOfAnotherCopy`,
`TestBoundaryOfAnEarlierReleaseIsNarrowed`.

**Cost and limits.** The stores keep the earlier epoch's saved entries until the epoch is opened. If no reachable store has the source's last entries, or they exceed 128 MiB, the epoch's writes are archived, but the times before the image are not restorable.
