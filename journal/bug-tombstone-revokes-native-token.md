# A tombstone revoked a native token

**Found by** an independent model-run test of the write semantics.

**Symptom.** A revoker of another prefix derived digests from public token IDs, and revoked them as secrets. When the owner rotated such a token on a gateway
that was loading, the rotation was rejected and the token was revoked.

**Cause.** Before a rotation, the gateway revokes an imported token whose secret has a tombstone. It took every token that its index lacked for an imported one.

**Fix.** With a tombstone, the gateway reads the token from its shard, and revokes it only if it is imported. Tombstones that already exist for native tokens
therefore have no effect. A revoker of a prefix [can no longer write one](bug-prefix-revoker-blocks-imports.md).

**Test.** `TestTombstoneDoesNotAffectTheRotationOfANativeToken`, on processes. It failed before the fix. It needs no loading gateway: the index also lacks a token
that the same batch issues.

**Cost.** One read in the rotation of a token with a tombstone.
