# A restore recreated deleted tokens of a blocked token's account

**Found by** an independent model-run test, which saw it once.

**How it showed.** An operator deleted the admin tokens of a compromised account, and restored with `--block token:X`. X stayed deleted,
but the account's other tokens were valid again.

**Cause.** The account's row was restricted by its owner, but a token only by its own ID.

**Fix.** The job and its plan recreate no token of the UID that owns a blocked token. Each is reported as a kept write.

**Test.** `TestRestoreRecreatesNoTokenOfABlockedTokensAccount`.

**Cost.** Tokens of that account that the blocked token itself deleted need a second restore without `--block`.
