# One unavailable shard keeps a batch from revoking tokens on the others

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
| Commit the revocations of single tokens without the request ID | Built in 126e12b3, and reverted. They are idempotent in their effect, but not in the history. |

**The attempt.** The resolution gets three quarters of the request's time, and resolves each shard's secrets separately. If it fails with `UNAVAILABLE`, the gateway validates and charges the request, and revokes every ID that it knows or finds by digest.
The call still fails as a whole. No `imported_sha256` is acknowledged without every shard anyway, and a result without a row would have [another commit time](bug-secret-revocation-had-two-commit-times.md) in the repeat.

If the resolution has used up its time, the reply waits for the request's deadline. The first version replied at once, and a client that [raises its timeout only after an expiry](bug-attempt-timeout-never-grew.md) would then never have completed a long batch of rotations with a revocation in it.

Two kinds of revocation are left to the repeat. One that follows an issuance or rotation in its slot could change that operation's result. One of the caller's own token would prevent the repeat.

The search by digest had a fault of its own. Once the pass of an unavailable shard had used up the time, the finished pass of each later shard was dropped with a probability of one half. That fix stays, but its test went with the revert.

**Why it was reverted.** A model-run recorder found that any attempt whose time ran out took this path, without a fault: 10 and 7 violations in two runs of 25 s, against none before.
The vault had a revocation two or three times, and the result named the last commit time. With faults, a token was `REVOKED` 11 s before the commit time of its revocation.
That breaks the promises on repeats and on commit-time order. Taking the path only after a long timeout would have left the violations during outages, which are its purpose.
The original bug gives no wrong answer: the caller gets `UNAVAILABLE`, and single requests work.

**Still open.** `TestBatchRevokesByDigestOnHealthyShardsWhileAShardIsUnreachable` is expected to fail.
