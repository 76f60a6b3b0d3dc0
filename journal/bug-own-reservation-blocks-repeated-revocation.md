# A repeated revocation by secret was blocked by its own reservation

The reservation and its tests [were later deleted](request-ids-per-shard.md).

**Found by** an independent model-run test of the clients.

**Symptom.** A gateway crashed during the revocation of a secret, which was then imported. The repeat got "request_id is in use by a different request" for two minutes, while the token was valid.

**Cause.** The first attempt had reserved the ID with the fingerprint of the tombstone, and the repeat had that of the alias's ID.

**Fix.** Attempts also share a reservation by the fingerprint of the request as its caller sent it. An attempt whose tombstone was refused does not, because a shard may store its fingerprint. A crash at that later point still blocks the repeat.

**Test.** `TestRevocationOfASecretIsRepeatedAfterAGatewayCrashAndAnImport`, on processes.

**Cost.** 8 bytes per reservation.

**Open.** `TestRevocationWhoseTombstoneWasRefusedIsRepeatedAfterAGatewayCrash` is marked as expected to fail.
