# An epoch started below the sequences of earlier ones

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** A rebuild from a copy that had missed two epochs started below the other copies. They stayed in `fork`, and their revocations were never applied.

**Cause.** An epoch started 2³² above the newest known sequence, and each unknown epoch had added as much.

**Fix.** The start depends on the time alone: 65,536 for each second since 2025. No margin above a known position works, since any number of unknown epochs may have added it. Sequences of earlier releases are far below
that line. Where one has already started too low, the higher copies [merge](bug-returned-machine-kept-its-revocations.md) all the same, [no recovery prefers their state](bug-approval-installed-abandoned-epoch.md), and they resume with the next epoch.

**Test.** `TestRebuildFromACopyThatMissedTwoEpochsStartsAboveThem`, `TestEpochStartsAboveEpochsThatItsSourceHasMissed`.

Commit times had the same fault. While they are ahead of the clocks they advance by 1 ns, so an epoch that started 1 ns after its source was below a copy with lost entries. That failed `TestAcceptanceDoesNotDependOnTheOperatorsClock` once.
Such an epoch now starts a second later (`TestEpochStartsAfterLostEntriesThatWereAheadOfTheClocks`).

**Still open:** an unknown epoch whose clocks were ahead is above the new one. Its copy merges, but cannot follow the cluster (`TestCopyWithAnAbandonedEpochAheadOfTheClocksArchivesAgain`, expected to fail).
An attempt let an opened epoch start below the copy's head. The copy archived the new epoch up to its image as backfill, but its head stayed in the abandoned epoch, so it followed no later entry and `epoch_pending` remained.
A copy's extents, index and restores all order by sequence and time, so following needs a second history for one shard, or the removal of the first, which retention forbids. Starting the cluster above that copy would leave commit times ahead
for as long. Refusing such an epoch at the approval would let one slow vault clock block a rebuild. Bounding its first sequence by the vault's clock would let that one clock bring back
the original bug, whereas this case needs wrong clocks in two zones and a second rebuild without the copy.

**Cost.** Revisions after a recovery have 13 digits. The 46 bits of a gateway's index allow recoveries until 2054. A lost history is assumed to average under 65,536 entries/s on a shard; the standard load has 500.
