# A shard lists the rules that a restore may recreate

A restore [must recreate rules](bug-restore-dropped-federation-rules.md), but the vault must not be able to alter one, and [names are unique](federation-rule-names.md) across shards.
The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Never sweep a rule, and only deactivate one in a restore | The name stays taken until someone revokes an invisible rule, and every gateway's index needs a new state. |
| The vault claims the name on every shard, as a creation does | It is exact, but costs an entry per shard and rule. Two shards of one job can also wait for each other to remove a rule of the same name. |
| Recreate the rule, and let the newest of a name win in the index | Revoking by ID would then activate the older one. |
| Refuse after any later claim of the name | An operator who has recreated the account and its rule by hand, and then restores, would lose both rules. |
| **A list for each name, whose digests another shard's claim clears** | Chosen |

Every creation already claims its name on every shard. So only the shard of the latest creation has digests, and it can decide alone: it recreates a listed rule unless another listed one exists unrevoked.
The recreation also ends that shard's pending claim, whose creation may have found the name free.

A first draft compared the time of the last claim with the rule's removal. That is wrong, because a creation can claim before the removal and read the rules after it. For the same reason, the removal of an unlisted rule, such as one that 61c3ceb4 has created, lists its digest only if the name has no claim.

**Limits.** A claim from another shard clears the digests even if its creation fails, or its rule is removed later. No rule is listed below format level 6, where creations claim nothing. In both cases the report names the rule.

## Revocation by name

A model-run test on real processes found that the first version returned a rule, active and with its tokens, after its name had been revoked. A gateway resolves a name in its index, which lacks removed rules. If an older or newer rule had the name, the call revoked only that one and succeeded.

Every shard already [records such a request](federation-rule-names.md). The request now carries the name, and the shard revokes each listed ID in the same entry. A restore that is open cannot come between the two, and a delayed attempt gets the stored result. A name that has only removed rules can now be revoked.

| Option | Verdict |
|---|---|
| Recreate no rule | It is safe, but locks out the workloads of a restored account again. |
| The revocation deletes the list | A recovery merges only revocations, so it could lose the deletion. A restore could also recreate the rule after the gateway has read its index. |
| **Revoke each listed ID** | Chosen. These are ordinary revocations, which a recovery merges. |

A claim from another shard used to delete the list. It now keeps the IDs, because a recovery can lose the claim and must still get their revocations. A rule that was removed below format level 6 is on no list, so its name is not found, and no restore recreates it.

**Tests.** `TestUndoingAJobReturnsNoRuleWhoseNameWasRevoked` on real processes, and the tests with `RevocationByName` in their names.

**Cost.** Each shard reads the list, and writes one revocation for each unrevoked rule on it. This was not timed.
