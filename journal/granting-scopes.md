# A prefixed writer needs a grant to add a scope

**Problem.** A prefix confined the names of accounts, but not their scopes. In a model-run trial, a writer with `tessaly:write:maps/` created an account with `ledger:read`, and all four of the trial's ledger services admitted its token.
That trial was not repeated; `TestScopeIsAddedOnlyWhileTheWriterHasItsGrant` covers the creation.

| Option | Verdict |
|---|---|
| A warning in the documentation | It existed, on one page. The default stayed unsafe. |
| Boundaries per prefix, as rows (the trial's sketch) | Not built. A prefix spans every shard, so each change needs all of them, and restores and recoveries need rules for it. |
| A restriction that a credential opts into | Not built. Every existing credential would stay unsafe. |
| **A reserved scope, `tessaly:grant[:SCOPE_PREFIX]`** | Chosen. Certificates and tokens already carry scopes, only operators add them, and their removal already fences writes. |

The leader checks it where it guards reserved scopes. Creations, updates, batches, `account import` and `token reissue` all pass there. A token has only scopes of its account, so issuance and checks are unchanged.
The rule breaks prefixed provisioners on purpose, and the error names the scope to add.

## Restores

A job keeps the scopes that a client writes after its fence. A provisioner that reads and rewrites an account would so keep a thief's scope, which it could not have added to the restored account.
A flag for "the writer had a grant", like that for operators, cannot express two writers with different prefixes. The fenced write therefore lists the scopes that none of its writers could grant,
and the job drops those that the target time lacks. A row of the previous release lists none, which is that release's rule.

## The upgrade

e4225d2 rejects the scope in a request, and would not fence its removal. Enforcing the rule on each upgraded leader at once would fail provisioners on some shards, for the whole upgrade, with no remedy for a token.
So both the scope and the rule start at format level 5, which never falls again. Until then the cluster is as permissive as before. A credential that has a grant is always held to it, because a leader may learn the level late.

The benchmark asks for the scope, and omits it if the cluster refuses it. A run that spans the end of an upgrade will therefore have its scope changes denied.

**Not covered.** A writer still issues tokens on any account under its prefix, with that account's scopes and any audience.
