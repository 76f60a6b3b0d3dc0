# One unavailable shard kept a batch from revoking tokens on the others

**Found by** an independent model-run test of batches. A model's review found the other three cases.

**Symptom.** A batch revoked by `imported_sha256` while the shard of one digest was down. It returned `UNAVAILABLE`, and its tokens on healthy shards stayed valid for the whole outage.
The same happened if the batch had a rotation that read the unavailable shard, for its lifetime or for its alias, and to a native token whose SHA-256 selected that shard.

**Cause.** A shard recognizes a repeat by the request's fingerprint and by the number of its own operations. Both depend on the token IDs that the secrets resolve to. So the gateway sends nothing until it has resolved every operation.

| Option | Verdict |
|---|---|
| Send the resolved operations with the request ID | Wrong. The repeat has another fingerprint, and gets `REQUEST_ID_REUSED`. |
| Hash the request as it arrived | Not enough. The unresolved secret may belong to a token on a healthy shard, whose row then lacks a result. Gateways of two releases would also disagree on every such request. |
| Record the unresolved form, and have each repeat adopt it | Not built. A delayed attempt and its repeat can commit different forms on two shards, after which no repeat matches both. |
| Have `token import` send one request for each shard | Not built. It would fix only one caller. |
| **Commit the revocations of single tokens without the request ID** | Chosen. They are idempotent, so no row has to remember them. |

**Fix.** The resolution gets three quarters of the request's time, and resolves each shard's secrets separately. If it fails with `UNAVAILABLE`, the gateway validates and charges the request, and revokes every ID that it knows or finds by digest.
The call still fails as a whole. No `imported_sha256` is acknowledged without every shard anyway, and a result without a row would have [another commit time](bug-secret-revocation-had-two-commit-times.md) in the repeat.

If the resolution has used up its time, the reply waits for the request's deadline. The first version replied at once, and a client that [raises its timeout only after an expiry](bug-attempt-timeout-never-grew.md) would then never have completed a long batch of rotations with a revocation in it.

Two kinds of revocation are left to the repeat. One that follows an issuance or rotation in its slot could change that operation's result. One of the caller's own token would prevent the repeat.

The search by digest had a fault of its own. Once the pass of an unavailable shard had used up the time, the finished pass of each later shard was dropped with a probability of one half.

**Tests.** `TestBatchRevokesByDigestOnHealthyShardsWhileAShardIsUnreachable`, on processes, was expected to fail, and now also repeats the request after the outage. `TestSilentShardLeavesNoTokenOfABatchValidOnOtherShards`,
`TestRotationThatWaitsForASilentShardDelaysOnlyTheRevocationsOfItsSlot` and `TestSilentShardLeavesTheCallersTokenForTheRepeat` fail without the fix. `TestSilentShardLetsNoInvalidOrUnchargedBatchRevoke` covers its conditions.

**Cost.** A request without a secret or such a rotation runs no new code. Each attempt with an unresolved secret counts against the rate limit, and its error can come later.
On a healthy cluster, `token import` revoked 1,000 secrets in 0.20 to 0.28 s (before: 0.24 to 0.32 s), and 10,000 in 1.1 to 1.3 s (1.1 to 1.4 s), in three alternating runs.

**Still open.** The batch's other operations wait for the shard. That includes a revocation of an account or of its tokens, which is not idempotent: its repeat would cover the tokens issued in between.
`TestBatchRevokesAnAccountWhileTheShardOfADigestIsSilent` is expected to fail.

**A side effect.** A model-run test once found two archived entries for one revocation, 3.8 and 52 ms after a request whose first attempt may have had a timeout of 4 ms. That fits this path, which
an attempt also takes if its time runs out. The manual now says that such a revocation can be archived twice.
