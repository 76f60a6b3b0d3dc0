# A rejected request revoked a secret

**Found by** an independent model-run test of the write semantics.

**Symptom.** A batch with a malformed operation, or a request with a reused ID, was rejected. A secret in it that was not imported yet was
revoked all the same, and could never be imported.

**Cause.** The gateway commits the tombstone of such a secret ahead of the request, so that every attempt routes the revocation the same way. It did
that before it had validated the other operations, and without the request ID.

**Fix.** The gateway first validates a copy of the request, checks its attempt time, [looks its ID up](bug-request-id-reused-across-shards.md) and
charges the rate limit. What can still fail afterwards is reported truthfully: the operation's result is that of its committed tombstone, and a failure of
the request as a whole becomes `UNAVAILABLE`.

Two other designs were dropped on paper. With the tombstone inside the request, an import between two attempts moves the operation to another shard, and the
repeat then differs from what that shard has stored. With the revocation always on the digest's shard and the token's revocation after it, a batch loses its order on the account.

**Test.** `TestRejectedRequestWritesNoTombstone`, on processes. It failed before the fix.

**Cost.** A request with a secret that has no alias compresses its documents twice.
