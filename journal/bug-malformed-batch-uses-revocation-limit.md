# A malformed batch used up the revocation limit

**Found by** an independent model-run test of the clients.

**Symptom.** 50 rotations without a `ttl` and one malformed operation were rejected. The corrected batch got `LIMIT_EXCEEDED`.

**Cause.** Such rotations are charged before the reads of their lifetimes, which precede validation.

**Fix.** A copy of the request is validated and its request ID looked up first, as before a tombstone.

**Test.** `TestMalformedBatchWithARotationIsNotCharged`, on processes.

**Cost.** The documents of such a batch are compressed twice.
