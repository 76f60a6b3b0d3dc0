# A restore accepted a mistyped principal to block

**Found by** a model-run test.

**How it showed.** With a typing error in `--block`, the job blocked nobody and needed no acceptance, so the real principal kept writing and its undone writes came back.

**Cause.** The check that [the history knows a principal](bug-investigation-misleads.md) covered only `--changed-by`.

**Fix.** `plan`, `run` and `approve` apply it to `--block` too, and so does the console. They skip it if the plan's history is incomplete, because such a job already needs an acceptance.

**Test.** `TestMistypedPrincipalIsRefused`, on processes.

**Cost.** One or two queries for each blocked principal that has no undone write. A certificate that has never written can no longer be blocked, so deny it instead.
`open` has no access to the vault, so with two operators the error comes at the approval. A program that calls the vault's API directly is not checked.
