# A revoker of one prefix could block any import

**Found by** a model's review of the code.

**Symptom.** A principal with `tessaly:revoke:other/` revoked a secret that was not imported yet. The secret could then never be imported, under any prefix.

**Cause.** An ID that was never issued has no account, so any revoke scope allowed its revocation. Tombstones inherited that rule.

**Fix.** An unknown ID that no issuance can have now needs `tessaly:revoke` without a prefix. That is every ID whose expiry is beyond `store.max_token_lifetime`: a tombstone, and the ID of a secret without an expiry.
A restricted principal's revocation also no longer reserves the secret for that ID, which had blocked its import after a recovery.

Requiring the unrestricted scope for every unknown ID is simpler. But a service with a prefix could then not revoke the token of its own issuance with an unknown outcome, which may still commit.

A restricted principal that knows a secret's SHA-256, its account and its exact expiry could still revoke that ID first, since nothing distinguishes it from a native one. The revocation of a never-issued ID therefore records the prefixes of all its
principals, and an import outside them removes it. The marker keeps its sequence, so that no vault copy brings it back as a lost one.

**Not covered.** A writer can also take the ID by issuing it on an account with the same slot. That import fails with the account's name before it binds anything, and succeeds with an expiry one second earlier (`TestWriterOfAPrefixCannotBlockAnImportByIssuingItsID`, expected to fail).
No fix for that was built, because each breaks a promise. The issuance precedes the import and has the form of any other, so it cannot be refused. An import that takes the ID over would issue it twice, remove an acknowledged token, and have to undo that token's revocation.
One that lowers the expiry by itself would let the writer shorten the lifetime unnoticed, by a second for each ID.
Tombstones and revocations from before the fix stay.

**Tests.** `TestRevokerOfAPrefixCannotBlockAnImport` and `TestRevokerOfAPrefixCannotBlockAnImportWhoseExpiryItKnows`, on processes, failed before their fixes. `TestRecoveryReappliesNoRevocationThatAnImportHasRemoved` covers the copies.

**Cost.** `/oauth2/revoke` answers a restricted principal with `unauthorized_client` for text that is neither a native token nor imported.

## The acknowledgement stays misleading

A model's review of the manual noted that such a revocation is acknowledged, and its token later valid. No fix was built, because the shard cannot know the account when it answers: an ID has only a slot, which accounts of every prefix share.

| Option | Why not |
|---|---|
| Apply it to the import | That is this bug. A principal would revoke a token that it may not revoke a second later. |
| Refuse it | A service with a prefix could not revoke the token of an issuance with an unknown outcome, which could then become valid. |
| Reject the import until an operator overrides it | The revoker would again stop a migration, and the override gives today's result. |

The result has `matched_nothing`, and covers every token that its principal may revoke. `TestAcknowledgedRevocationCoversAnImportOutsideItsRevokersPrefixes` is expected to fail.

## After a recovery

That row could hide an authorized revocation of the same ID which a recovery had lost, since a copy sent only the IDs that the shard lacked. So the import kept it. A copy now compares the prefixes too, over all archived versions, and the shard merges them.
A lost issuance clears them. A revocation is disregarded by its prefixes, since a merge changes its sequence. Wildcard IDs follow the same rule.

**Tests.** `TestRevokerOfAPrefixCannotBlockAnImportAfterARecovery`, which was expected to fail, `TestRevokerOfAPrefixHidesNoLostRevocation` and `TestCopyReportsARevocationWhoseRevokersTheShardLacks`. None runs processes.
