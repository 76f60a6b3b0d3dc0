# A restore accepted a mistyped principal to block

**Found by** a model-run test.

**How it showed.** With a typing error in `--block`, the job blocked nobody and needed no acceptance, so the real principal kept writing and its undone writes came back.

**Cause.** The check that [the history knows a principal](bug-investigation-misleads.md) covered only `--changed-by`.

**Fix.** `plan`, `run` and `approve` apply it to `--block` too, and so does the console. If the plan's history is incomplete, the job already needs an acceptance, and the plan names the principal in a warning.

**The first fix was incomplete.** The check accepted any principal if the history had a gap anywhere, or if the lookup failed. The acceptance is needed only for a gap after the target time.
So after an earlier gap, a model-run test saw a mistyped `--block` pass silently, and the thief's deleted token became valid. Now only the plan's own interval excuses an unknown principal, for `--changed-by` too.
`token revoke --issued-by` keeps the lenient check, because it reports its gaps or that nothing matched.

**Test.** `TestMistypedPrincipalIsRefused`, on processes. `TestCompletePlanRefusesAnUnknownPrincipalDespiteAnEarlierGap` and `TestIncompletePlanListsItsUnknownPrincipals` failed before the second fix.

**Cost.** One or two queries for each blocked principal that has no undone write. A certificate without an archived write can no longer be blocked, so deny it instead.
`open` has no access to the vault, so with two operators the error comes at the approval. A program that calls the vault's API directly is not checked.
