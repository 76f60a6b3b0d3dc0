# A recovery takes no revocation from a gateway

This bug is open.

**Found by** a [model-run review of the manual](review-of-caveats.md). A test on real processes then showed it.

**How it shows.** Every store returns to a backup, and no vault copy has the last revocation. A gateway that had it stops the shard. After the recovery and the operator's acceptance, the token is valid on that gateway too.
The revocation lies in the interval that `recovery status` reports, so the operator was asked to repeat it.

**Cause.** A gateway unloads the shard when a leader contradicts it, and keeps only its position. A recovery merges revocations from stores and vault copies alone.

| Option | Result |
|---|---|
| Gateways send their revocations, as abandoned replicas do | Not built. A gateway would have to keep the contradicted index across restarts, and the acceptance would have to wait for every gateway. Any gateway certificate could also revoke every token after a recovery, with no rate limit. |
| The gateway keeps refusing the tokens that it knew to be revoked | Not built. The other gateways would report them valid. |

**Test.** The last assertion of `TestGatewayThatHasARevocationRefusesRolledBackStores` is expected to fail.
