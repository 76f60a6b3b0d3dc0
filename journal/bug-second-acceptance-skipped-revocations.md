# A second acceptance skipped the revocations that the first recovery lost

**Found by.** An independent model-run test of the operator's tools, and three seeds of `TestLifeCycleEqualsModel` that it ran.

**How it showed.** One recovery was accepted with `--without-vault`. After a second one, approved and accepted with every copy running, a token whose revocation all copies had was still valid.

**Cause.** One flag said that the vault might have more revocations. An acceptance ended it, and an approved recovery did not set it again.

**Fix.** Every copy [compares all its revocations](bug-returned-machine-kept-its-revocations.md) in every epoch, and every acceptance waits for that.

**Still open:** a token that is issued while its account's revocation is lost becomes `REVOKED` with the merge, but `ACCOUNT_DELETED` once the account is deleted. It is invalid either way. Raising the revocation's sequence would
also cover a later account of that name, which a restore may bring back.

**Test.** `TestSecondAcceptanceIncludesTheRevocationsThatTheFirstRecoveryLost`. `TestTokenThatIsNewerThanALostAccountRevocationStaysRevoked` is expected to fail.

**Cost.** That of the merge.
