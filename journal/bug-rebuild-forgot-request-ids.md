# A rebuild that met an unreadable segment forgot request IDs

**Found by** a model-run review of the code, and reproduced in a unit test.

**How it showed.** The rebuilt shard lacked the request IDs of that segment and of every later one, so a repeated request could take effect again.

**Cause.** The index has no request rows, so a rebuild reads them from the last 16 minutes of entries. It stopped at the first error, and logged it.

**Fix.** It takes a damaged frame from another copy, if that one's entries have the indexed commit times, and continues after it. Any other error, such as a bucket's timeout, fails the transfer, which the operator repeats.

**Tests.** `TestRequestIDsOfALostSegmentComeFromAnotherCopy`, `TestPeerReaderReturnsExactlyTheRequestedEntries`.

**Cost.** One call to another copy for each damaged frame.

## IDs that no copy has

This was first left open: refusing the state would lose every write since the frame, and refusing every write for 16 minutes would prolong the outage. A model-run review pointed out that only possible repeats need a refusal, and that
the oldest IDs over 256 MiB were dropped silently. So were those from before a gap.

**Fix.** In place of the missing rows the vault sends one marker row in their time bucket, which expires with that bucket. For 16 minutes after a recovery, a leader that finds a marker refuses each operation without a stored result, with `UNAVAILABLE`.
It spares revocations of one token, and requests whose generated ID is newer than the recovery, which includes all without an ID. Only the leader evaluates, so replicas of different releases cannot diverge. An earlier release ignores the marker.
A field of the recovery row would be more direct, but that row is written before the vault has read the entries.

The first version spared every revocation. An independent model-run test repeated revocations by account name and by prefix after such a rebuild: each committed again and permanently revoked tokens issued since, in 2 of 2 runs.
Only the revocation of one token is idempotent, so the others are now refused too (`TestRevocationByNameOrPrefixWhoseRowARebuildHasLostTakesEffectOnce`).

**Tests.** `TestRequestWhoseRowARebuildHasLostTakesEffectOnce` for the leader, and `TestRequestIDsOfASegmentThatNoCopyCanReadAreReportedAsLost`,
`TestRequestIDsOfARecentPermanentGapAreReportedAsLost` and `TestRequestIDsOverTheMemoryLimitAreReportedAsLost` for the vault. On processes, with one segment removed from every running copy, a repeated enable
succeeded in 2 of 2 runs without the refusal, and was refused in 3 of 3 with it. That run is not among the tests, because it races with the vault's detection of the damage.

**Cost.** Each write with a request ID reads the recovery row. After such a rebuild, a caller that chooses its own IDs can only revoke single tokens on that shard for 16 minutes; any other revocation must omit the ID.

## IDs from before an earlier recovery, or any other gap

**How it showed.** After two rebuilds, a repeated enable from before the first took effect again.

**Cause.** The vault read only the last run of entries, and sent a marker only for a permanent gap within one epoch.

**Fix.** At the start of an epoch it continues from the position that the recovery kept, if it has that position with the same hash. The outage does not count toward the 16 minutes, and the lost writes are left out, so their repeats take effect.
Any other start of a run gets the marker. Marking every epoch would have made each repeated recovery refuse callers' own IDs.

**Tests.** `TestRequestIDOutlastsTwoRebuilds`, on processes, `TestRequestIDsBeforeAnyRecentGapAreReportedAsLost`, `TestRequestIDsOfEarlierEpochsAreKeptUnlessTheirWritesAreLost` and `TestRequestIDsOfAnUnarchivedEpochSourceAreReportedAsLost`. All failed before.

**Cost.** The refusals also follow a rebuild from a copy that lacks any entry of its last 16 minutes. The process test therefore rebuilds twice from one copy.
With three copies that had archived everything, no chosen ID was refused after two rebuilds, or after a forced recovery and a rebuild, in one run each.

## An older version of a request's row

A model found this while reading that code. A repeat that decides a batch's refused operations rewrites its row, and an unstable sort let the rebuild keep either version. With the older one, those operations could run again.
It now keeps the newest (`TestRebuildGetsTheNewestVersionOfARequestRow`, which failed before).

## Commit times ahead of the clocks

**Cause.** Nothing was refused while commit times were over 16 minutes ahead, because they stand still and the refusals would not have ended.

**Fix.** The leader refuses then too, and spares the generated IDs from after the start of its term. Once it has led for 16 minutes by its monotonic clock, its sweep deletes the markers. No format changes.

**Tests.** `TestLostRequestTakesEffectOnceWhileCommitTimesAreAheadOfTheClocks`, `TestLostRequestRefusalsEndWhileCommitTimesAreAheadOfTheClocks`. On processes, with commit times an hour ahead, a repeated enable succeeded without the fix and was refused with it, in one run each.

**Cost.** A change of leader within those 16 minutes starts them again. With a lead under 16 minutes, an ID from before the clocks' step can look new, so new IDs are refused too, as before, until the clocks pass the recovery's start or the markers are deleted (`TestNewRequestIsSparedWhileCommitTimesAreSlightlyAhead`, expected to fail).
