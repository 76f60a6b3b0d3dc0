# A revocation by SHA-256 bypassed rules of a revocation by ID

**Found by** an independent model-run test of the clients, as regressions from [wildcard IDs](bug-native-token-revoked-by-digest.md).

| How it showed | Cause | Fix |
|---|---|---|
| A principal that a restore blocked revoked the job's deleted tokens for good. | A wildcard ID names no account, so no block applied. | It and the tombstone are denied if a block overlaps any name that the principal can revoke. |
| The plan counted such tokens as recreated, and `vault revocations` omitted them. | Both knew only revocations by name and ID. | Both match wildcards to tokens. Another principal's wildcard also keeps a token from being reissued. |
| In a batch, the revocation preceded an earlier rotation of its token. | It runs outside the request, which has no part for the token's shard. | A batch that also issues or rotates that token is rejected. Its caller has the ID. |
| The repeat of a batch that also deleted the token had no `account_uid`. | The search found only existing tokens. | It finds revoked ones too. |

**Tests.** `TestBlockedPrincipalCannotRevokeADeletedTokenByDigest`, `TestVaultReportsADeletedTokenThatWasRevokedByDigest` and `TestBatchWithARevocationByDigestKeepsItsOrderAndItsResults`, on processes.

**Cost.** A blocked principal can revoke no never-imported secret, and its revocation of an imported one outside the range takes effect but is `UNAVAILABLE`. Once a shard has a wildcard, `vault revocations` reads all of its markers.

**Open.** A second model-run test reported that `UNAVAILABLE`, which lasts until the block ends. Ignoring the denial would acknowledge a revocation without its wildcard, and a wildcard's prefixes cannot exclude a range. It is the expected failure in the first test. Two more options were rejected without being built:

- Listing the prefixes outside the range needs no new format, but takes dozens for each character of the blocked prefix, in a permanent row on every shard for each secret. No quota covers those rows, and their writer is the suspect. The restore could also recreate a native token whose secret's revocation was acknowledged.
- Allowing the wildcard for an imported secret brings the first bug back: a blocked principal could reach a deleted token through an import of its digest outside the range.

**Failed attempt.** The gateway ignored the wildcard's denial only for a secret with an alias. The marked test then passed. But on processes, a native token with the revoked secret could be issued afterwards, outside the range, and was valid in 3 of 3 runs.
That is a wrong answer in place of an unknown outcome, so it is undone. What remains is an excluded range in the wildcard's row, a new format that restores, recoveries and the vault would all have to read.

A revocation by `token_id` is acknowledged.
