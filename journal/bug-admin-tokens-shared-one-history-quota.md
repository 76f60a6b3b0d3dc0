# Unrelated admin tokens shared one history quota

**Found by** `TestLargeWritesCannotExhaustTheBacklogOfAnAbsentVault`, which failed once in a full run on a busy machine. It had passed in earlier full runs with the same bug.

**Symptom.** The first write of one admin token was refused for the 16 MiB that a token of another account had written:

```
principal="token:tid1_nna52…" has written 16801381 bytes more than the vault sustains, and 16750645 remain of its space or of vault.backlog_budget
```

**Cause.** The fix for [a change of scopes](bug-scope-change-resets-history-quota.md) keeps a token in its recorded group while that group has an excess. For a token without a record,
the map returned the empty string. That is also the principal of a shard's own entries, such as a sweep step. Until such an entry's excess had decayed, every new token was charged to it,
and the tokens' writes then kept it from decaying.

**Fix.** `selectChargedPrincipal` tests whether the map has the token.

**Test.** `TestEntryWithoutAPrincipalDoesNotJoinTheQuotasOfTokens` fails without the fix in every run.

**Cost.** None.
