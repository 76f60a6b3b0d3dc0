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

**Not covered.** No single time is right for every shard. A token from the second before `commit_time` may be spared, and after an interruption one from between `commit_time` and the reply may be revoked.
`TestPrefixRevocationCoversExactlyTheTokensBeforeItsCommitTime` is marked as expected to fail.

**Cost.** With a caller's request ID, nothing is revoked while a leader is unreachable.
