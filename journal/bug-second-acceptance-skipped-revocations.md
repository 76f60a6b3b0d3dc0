# A second acceptance skipped the revocations that the first recovery lost

**Found by.** An independent model-run test of the operator's tools, and three seeds of `TestLifeCycleEqualsModel` that it ran.

**How it showed.** One recovery was accepted with `--without-vault`. After a second one, approved and accepted with every copy running, a token whose revocation all copies had was still valid.

**Cause.** One flag said that the vault might have more revocations. An acceptance ended it, and an approved recovery did not set it again.

**Fix.** Every copy [compares all its revocations](bug-returned-machine-kept-its-revocations.md) in every epoch, and every acceptance waits for that.

A token that was issued while its account's revocation was lost became `REVOKED` with the merge, but `ACCOUNT_DELETED` once the account was deleted. The merge now revokes such tokens by ID. Raising the revocation's sequence would
also cover a later account of that name, which a restore may bring back.

**Test.** `TestSecondAcceptanceIncludesTheRevocationsThatTheFirstRecoveryLost` and `TestTokenThatIsNewerThanALostAccountRevocationStaysRevoked`.

**Cost.** That of the merge.
