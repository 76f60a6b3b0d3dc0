# A restore was quadratic in an account's principals

**Found by** a model-run test on real processes.

**How it showed.** Every token exchange is written under its subject token's principal, so an account can have as many principals as tokens. Any restore whose range had such an account was slow.

**Cause.** The vault searched the list of the account's writers once for each changed row. It counted one row's writers in the same way.

**Fix.** Both lists have a map from the principal to its index. They keep their order, so the same history still gives the same plan.

| Exchanges after the target time | `restore plan` before | After |
|---|---|---|
| 15,000 | 0.9 s | 0.3 s |
| 90,000 | 46 s | 1.2 s |

Each figure is one run on a busy machine, and the two columns come from different runs of the same scenario.

**Test.** `TestAccountCountsTheWritesOfManyPrincipals`.

**Cost.** One map entry for each principal of the account in progress.
