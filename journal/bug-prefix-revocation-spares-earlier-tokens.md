# A prefix revocation spared tokens from before its commit time

**Found by** an independent model-run check of recorded histories.

**Symptom.** The first attempt reached only some shards. Tokens were issued, and the repeat succeeded with a `commit_time` 3 s after theirs. Those on the first attempt's shards stayed valid.

**Cause.** Each shard revokes at its own time, and the gateway reported the latest.

**Fix.** If the shards' times are over a second apart, it reports the earliest. A revocation whose caller chose the request ID also starts only after
[every leader has answered](bug-request-id-reused-across-shards.md), so a gateway that is cut off from one leaves nothing half done.

Revoking again on every shard in a repeat was considered. An account's replacement token would be valid and then revoked by the same request, which would apply twice.
Refusing every prefix revocation while a shard is down was too: an operator could then not revoke on the other shards in an emergency. So one without a request ID, or with the Go client's own, still goes ahead.

**Tests.** `TestRepeatedPrefixRevocationCoversTokensBeforeItsCommitTime`, on processes, failed before the fix. `TestPartialPrefixRevocationIsUnknown` covers the reported time.

**Failed attempt.** Always reporting the earliest time mirrored the bug for every revocation, as an independent model-run test showed. It also made repeats through an old and a new gateway disagree, which failed the verification of an upgrade.
So the rule depends only on the stored times, and applies once every member has format level 2.

**Not covered by that.** No single time is right for every shard. A token from the second before `commit_time` may be spared, and after an interruption one from between `commit_time` and the reply may be revoked.

**Cost.** With a caller's request ID, nothing is revoked while a leader is unreachable.

## An exact time

The last shard's time is exact if no shard issues a token under the prefix between its own commit and that time. So the revocation now also writes a hold, and the gateway repeats an issuance that meets one. Before it answers, the gateway
tells each leader the reported time, which ends the hold. A hold is a row, so it survives an election, and it ends by itself after 5 s. Only a larger spread now reports the first shard's time. This needs format level 3.

A fixed hold without the second step would delay every reissue after a revocation. One row for all holds would be rewritten by each concurrent revocation, and a limit on their number could deadlock two shards.

**What cannot be fixed.** Let shard A commit at t₁ and an unreachable shard B at t₂. If A issues X and B issues Y in between, X is valid and Y is revoked, in either order, so no single time separates them. To prevent that, A must either revoke nothing until B
is reachable, or issue nothing under the prefix until then, or revoke X later, which applies the request twice. The first disarms an emergency revocation, and still leaves a failure between its two phases. The hold is the second, bounded to 5 s.
The error that remains revokes too much. `TestInterruptedPrefixRevocationSparesTheTokensAfterItsCommitTime` is marked as expected to fail.

**Tests.** `TestPrefixRevocationIsExactAcrossASlowLink`, on processes, failed before the fix. `TestPrefixRevocationCoversExactlyTheTokensBeforeItsCommitTime` has lost its marker.

**Cost.** A prefix revocation takes a second entry on each shard, and a median of 28 to 30 ms instead of 15 to 17, in three alternating runs on a saturated machine. If it is interrupted, issuances under it and the rest of their batches wait for up to 5 s. An issuance reads one more row, and one for each length of a revoked prefix.
