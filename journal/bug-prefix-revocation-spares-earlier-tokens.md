# A prefix revocation spared tokens from before its commit time

**Found by** an independent model-run check of recorded histories.

**Symptom.** The first attempt reached only some shards. Tokens were issued, and the repeat succeeded with a `commit_time` 3 s after theirs. Those on the first attempt's shards stayed valid.

**Cause.** Each shard revokes at its own time, and the gateway reported the latest.

**Fix.** It reports the earliest, so every token from before `commit_time` is covered. A revocation whose caller chose the request ID also starts only after
[every leader has answered](bug-request-id-reused-across-shards.md), so a gateway that is cut off from one leaves nothing half done.

Revoking again on every shard in a repeat was considered. An account's replacement token would be valid and then revoked by the same request, which would apply twice.
Refusing every prefix revocation while a shard is down was too: an operator could then not revoke on the other shards in an emergency. So one without a request ID, or with the Go client's own, still goes ahead.

**Tests.** `TestRepeatedPrefixRevocationCoversTokensBeforeItsCommitTime`, on processes, failed before the fix. `TestPartialPrefixRevocationIsUnknown` covers the reported time.

**Cost.** A token that commits between `commit_time` and the reply may be revoked or not.
