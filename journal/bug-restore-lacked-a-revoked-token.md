# One restore did not recreate a revoked token's record

**Found by** an independent model-run test with its own model, once, in a restore after three recoveries. It was not reproduced, and nothing was changed.

**How it showed.** A read of the token gave `NOT_FOUND`, where the model expected a revoked record. Its check was `REVOKED`, as expected.

**Likely cause.** The model, not the product. The expected revision lies just after the fence of an earlier restore that ran under concurrent writes, so the model had that job recreate the token. That model lacked
[the rule](bug-kept-enable-with-recreated-token.md) by which such a token can stay deleted. The token was in no listing, so its account had been deleted or replaced, and the final comparison read only a tenth of the records.
The account's history was not kept, so this is not proven.

**Attempt.** `TestLifeCycleEqualsModel` excuses a missing token of a deleted account. With that excuse removed before the sweep, 40 seeds passed, each with three recoveries.

**A second candidate.** Restores [omitted a native token that was revoked by its SHA-256](bug-native-token-revoked-by-digest.md#a-restore-returns-the-record), which gives exactly this symptom: `NOT_FOUND` and `REVOKED`.
Whether that test revoked the token so is not recorded. That bug is fixed, and a [later soak](model-soak.md) found no missing record.
