# An import that was reported as rejected committed later

**Found by** an independent model-run test of the clients.

**Symptom.** A proxy delayed the first attempt of `ImportTokens` by a second. The Go client tried another gateway, got `NOT_FOUND`, and reported a rejection. The account was then created, the first attempt arrived, and the secret was valid.

**Cause.** The client takes such a rejection as final because a shard stores it under the request ID. An import has none. A gateway made the same assumption about its own attempts, for imports and for tombstones.

**Fix.** After an attempt without an answer, the client reports every rejection of an import as an unknown outcome, with the rejection's text. So does the gateway for each write that it sends without a request ID. Dry runs are exempt.

A request ID would settle more outcomes, for one more row per batch and shard in each of three steps whose contents differ between attempts. It was not built.

**Test.** `TestImportWithAnAttemptInTransitIsNotRejected`, on processes. It failed before the fix.

**Cost.** `token import` exits with 3 instead of 1 for a bad record in a batch that it had to send twice.
