# A shard lists the rules that a restore may recreate

A restore [must recreate rules](bug-restore-dropped-federation-rules.md), but the vault must not be able to alter one, and [names are unique](federation-rule-names.md) across shards.
The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Never sweep a rule, and only deactivate one in a restore | The name stays taken until someone revokes an invisible rule, and every gateway's index needs a new state. |
| The vault claims the name on every shard, as a creation does | It is exact, but costs an entry per shard and rule. Two shards of one job can also wait for each other to remove a rule of the same name. |
| Recreate the rule, and let the newest of a name win in the index | Revoking by ID would then activate the older one. |
| Refuse after any later claim of the name | An operator who has recreated the account and its rule by hand, and then restores, would lose both rules. |
| **A list for each name, which another shard's claim removes** | Chosen |

Every creation already claims its name on every shard. So only the shard of the latest creation has a list, and it can decide alone: it recreates a listed rule unless another listed one exists unrevoked.
The recreation also ends that shard's pending claim, whose creation may have found the name free.

A first draft compared the time of the last claim with the rule's removal. That is wrong, because a creation can claim before the removal and read the rules after it. For the same reason, the removal of an unlisted rule, such as one that 61c3ceb4 has created, lists it only if the name has no claim.

**Limits.** A claim from another shard ends the list even if its creation fails, or its rule is removed later. No rule is listed below format level 6, where creations claim nothing. In both cases the report names the rule.
