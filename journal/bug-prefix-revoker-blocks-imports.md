# A revoker of one prefix could block any import

**Found by** a model's review of the code.

**Symptom.** A principal with `tessaly:revoke:other/` revoked a secret that was not imported yet. The secret could then never be imported, under any prefix.

**Cause.** An ID that was never issued has no account, so any revoke scope allowed its revocation. Tombstones inherited that rule.

**Fix.** An unknown ID that no issuance can have now needs `tessaly:revoke` without a prefix. That is every ID whose expiry is beyond `store.max_token_lifetime`: a tombstone, and the ID of a secret without an expiry.
A restricted principal's revocation also no longer reserves the secret for that ID, which had blocked its import after a recovery.

Requiring the unrestricted scope for every unknown ID is simpler. But a service with a prefix could then not revoke the token of its own issuance with an unknown outcome, which may still commit.

**Not covered.** A restricted principal that knows a secret's SHA-256, its account and its exact expiry, within the maximum lifetime, can still revoke that ID first. Nothing distinguishes it from a native ID. Tombstones from before the fix stay, like every acknowledged revocation.

**Test.** `TestRevokerOfAPrefixCannotBlockAnImport`, on processes. It failed before the fix.

**Cost.** `/oauth2/revoke` answers a restricted principal with `unauthorized_client` for text that is neither a native token nor imported.
