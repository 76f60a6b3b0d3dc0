# A delayed attempt undid a later call on a federation rule

**Found by** a model-run test of the clients.

**Symptoms.** The link to one gateway became slow, and the Go client failed over and returned. The abandoned attempt then arrived. That of a revocation
revoked the rule's replacement, and that of a repeated creation brought a revoked rule back. Two concurrent creations also both took one name, and
`IssueToken` with `federation_rule` skipped the checks of the name, the issuer and the keys.

**Cause.** The gateway resolved the name in its index for each attempt, and answered some from there. No shard stored those answers, a revocation had
no request ID, and the client sent no attempt time.

**Fix.** Both calls take the write path, in the client and in the gateway, and every answer is stored under the request ID. Names are
[claimed](federation-rule-names.md) before a creation. No other call accepts `federation_rule`. While a node runs 61c3ceb4, creations behave as in that release.

**Tests.** `TestDelayedAttemptsOfRuleCallsUndoNothing`, `TestConcurrentFederationRulesShareNoName` and `TestIssuanceCreatesNoFederationRule`, on processes,
failed before the fix. `TestOnlyTheLastClaimCreatesARule` tests the leader's part.

**Cost.** Each creation and revocation writes an entry on every shard. These are medians of 20 calls in three alternating runs, in milliseconds, with
three nodes on three cores of a machine whose load average was about 140:

| Shards | Creation before | After | Revocation before | After |
|---|---|---|---|---|
| 12 | 9; 10; 8 | 27; 24; 24 | 9; 11; 9 | 13; 11; 10 |
| 120 | 11; 14; 13 | 67; 59; 55 | 11; 12; 14 | 49; 44; 40 |

Both calls needed every shard before. A revocation without a request ID, which is what the Go client of 61c3ceb4 sends, is still resolved anew.
