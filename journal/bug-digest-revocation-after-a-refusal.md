# A revocation by SHA-256 was acknowledged, and its native token stayed valid

**Found by** an independent model-run test of the core.

**Symptom.** A caller repeated a revocation by `imported_sha256` while a restore blocked it, or while its account lacked `tessaly:revoke`. If that refusal ended during an attempt, the attempt
succeeded, but every gateway still reported the native token as valid: 4 or 5 of 12 revocations on processes.

**Cause.** The gateway writes a secret's tombstone ahead of the request, and [revokes the native tokens](bug-native-token-revoked-by-digest.md) of a secret that has a tombstone or an alias.
It assumed that the shard would refuse a refused tombstone again in the request. When the shard accepted it there, the gateway sent no wildcard ID and made no search.

**Fix.** After the request, the gateway revokes the native tokens of every secret that the request has revoked and the earlier step has omitted. If that fails, the result is `UNAVAILABLE`.
A denied revocation of a native token is disregarded only for a secret with an alias. No other fix was tried.

**Test.** `TestRevocationByDigestCoversNativeTokensIfItsRefusalEndsDuringTheRequest` fails without the fix.

**Cost.** None for other requests. The upgrade does not revoke a token that an earlier release has missed; a new revocation does.
