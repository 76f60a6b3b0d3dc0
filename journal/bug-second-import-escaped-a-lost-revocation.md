# A secret's second import escaped its lost revocation

**Found by.** An independent model-run test of the recoveries.

**How it showed.** A recovery lost a secret's import and revocation. After the acceptance it was imported with another expiry, and stayed valid when the copy with the revocation returned.

**Cause.** The revocation names a token ID, which includes the expiry and the account's slot.

**Fix.** When a leader gets the secret of an ID whose revocation it has reapplied, it sends a tombstone to the shard of the digest, which every check of that secret reads. Revoking the other ID in place would miss an account on another shard.
A copy sends each ID that a secret has had, since it may already have archived the second.

**Test.** `TestLostRevocationOfASecretCoversItsSecondImport`.

**Cost.** One permanent row for each such secret. The merge waits for a leader of the digest's shard.
