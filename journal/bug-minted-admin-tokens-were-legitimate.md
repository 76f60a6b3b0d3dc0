# The writes of a thief's admin token counted as legitimate

**Found by** a model-run test of the investigation commands.

**How it showed.** A stolen operator certificate issues an admin token, and the thief continues with that token. With only the operator named:

- `--changed-by` left out the accounts that only the token had changed, and the plan counted its tokens as legitimate.
- `--block` let the token write during the job, and brought back its undone tokens without an acceptance.
- `vault revocations` omitted its revocations, and took its changes for trusted ones, which `token reissue` then wrote again.

The same reading found a second cause of the wrong count: beyond 1,000 issuers, a named one could be summed under "(others)".

**Cause.** Each command compared the name of a write's principal with the names given. The earlier fix followed only a token's ancestors, which are in its
own account. An admin token is in another account, usually on another shard.

**Fix.** A plan and a job trace a writer backward: to its issuer and its ancestors, and theirs, until a named principal or the target time. The node that
archives the token's shard answers each step. The command line traces forward for `--block` and `vault revocations`, and adds the admin tokens that it finds.

| Option | Verdict |
|---|---|
| Store the chain of issuers in each token's row | Not built. It changes the format and the write path, and does nothing for existing tokens. |
| Trace forward in the vault, once for each plan | Not built. The acceptance concerns tokens from before the target time, so it would read 14 days of a provisioner's issuances. |
| Trace backward everywhere | It cannot find an admin token that has not written yet, which a block must cover. A list of revocations would look up every other revoker. |
| **Backward in the vault, forward in the command line** | Chosen |

Every copy must select the same accounts for a job. A shard can have archived a token's use before another has its issuance, so a lookup that finds no token
waits for that shard to reach its leader. If it cannot, the job's attempt fails and is repeated.

**Cost.** Two index lookups for each distinct token that wrote in the range, or one beside the scan for an account's own earlier token.
Only an operator can issue an admin token, so the selection of accounts and both
forward traces are skipped unless an operator is named. A copy of the previous release still selects only the named principal's accounts.

**What remains.** The stores block by name. `restore open` without a vault profile cannot find the admin tokens, and a job has at most 64 names.
A later test found three faults in this fix: [bug-block-of-descendants.md](bug-block-of-descendants.md).

**Tests.** `TestWritesOfAThiefsAdminTokensCountAsItsOwn` and `TestBlockCoversAThiefsAdminTokens` on processes, `TestLineageTracesAChainOfAnyDepthOnce`
and `TestNamedPrincipalIsNeverSummedWithTheOthers`.
