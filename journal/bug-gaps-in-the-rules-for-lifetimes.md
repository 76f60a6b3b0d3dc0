# Four gaps in the rules for lifetimes

**Found by** an independent model-run test of the write semantics.

| Symptom | Cause | Fix |
|---|---|---|
| A rotation to an expired ID revoked the valid token. | Only the watermark bounded a new ID's expiry. | The shard rejects it. |
| A batch with too long a `ttl` committed its other operations. | Only stores knew `store.max_token_lifetime`. | Stores publish it in the topology, and the gateway validates the batch against the lowest. Leaders still apply their own. |
| Write access to one prefix and revoke access to another gave the times of the first one's tokens. | The two permissions were tested separately. | The read covers their intersection. |
| An imported token's default rotation exceeded a lowered limit. | Its lifetime was capped at the default limit. | Every default is capped at the published one. The Go client gets it as `rotation_ttl`. |

**Test.** `TestLimitsOfANewTokensLifetime`, on processes. These four cases failed before the fix.

**Cost.** A raised limit applies only once every store has it and the metadata group has committed that.
