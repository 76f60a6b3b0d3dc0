# An imported token had every scope of its account, and no audience

**Found by** an independent model-run test of the core.

**Symptom.** A principal of another prefix revoked the ID that an import was going to have. The import disregarded that revocation, and stored the right record. But every running gateway granted the token all
scopes of its account, and reported no audience, until it loaded a later snapshot. Of the releases, only 31139cc has the bug.

**Cause.** The import put the token's row, and then deleted the revocation. The gateway's index stores no lists for a revoked token, on the assumption that only the sweep deletes a revocation.
A token without a list of scopes has those of its account.

**Fix.** The import deletes the revocation first, which also corrects a gateway of 31139cc. The index keeps the lists of an imported token whose row arrives in the log after the revocation of its ID, which covers the entries
of a leader of 31139cc. A gateway of 31139cc that applies such an entry stays wrong until its own upgrade.

**Failed attempt.** The first version kept the lists of a snapshot's rows too, where every revocation precedes its token. An independent model-run test found that restarted gateways reloaded the lists of 2,400 revoked tokens, until issuances were refused.
`TestSnapshotLoadsNoListsOfARevokedImportedToken` fails on that version.

**Other paths.** Only the import and the sweep delete a revocation, and the sweep only at or below the watermark, where every check is `EXPIRED`. Revocations of names and prefixes are never deleted.
An account's created sequence is set only at its creation, so a restore does not end its revocation.

**Tests.** `TestImportDeletesAnUnauthorizedRevocationBeforeItPutsTheToken` and `TestImportedTokenKeepsItsListsIfItsRevocationIsDeletedAfterItsRow`. Each fails without its half of the fix.

**Cost.** If the row of an imported token is written again after the revocation of its ID, a gateway keeps its lists in memory until its next snapshot or the row's deletion.
