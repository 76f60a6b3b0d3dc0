# Evidence of a later history stops nobody

State: **open**. No fix was attempted.

Found by a model's review of the code against the promises. Each case then showed on processes.

| Case | Result | Cause | Test |
|---|---|---|---|
| After a forced recovery, the two lost stores restart where they reach the vault and no other store | They call a token valid whose revocation the vault has archived in the later epoch. | `Monitor.IsTopologyRecent` counts failed probes, and the vault's epoch stops no store. | `TestLostStoresRefuseOnceTheyReachTheVault` |
| All stores are rolled back with their memory | A gateway that had answered `revoked` answers `valid`. | A gateway whose position the leader contradicts reloads the shard. | `TestGatewayThatHasARevocationRefusesRolledBackStores` |
| The same, and the stores truncate their log before the vault returns | Each copy reports `entries_missing`, raises no `fork` alarm, and archives the other history. | Without the entry at its head, the vault has no hash to compare. | `TestRolledBackStoresWithATruncatedLogRaiseAForkAlarm` |

The tests model a rollback with memory by restoring each data directory together with the mark in its runtime directory.

## Planned fix

A store stops serving once a peer or a vault copy names a later epoch. A gateway whose released position is contradicted within an epoch refuses the shard, and reports that.
The vault accepts a gap only if the store returns the hash at the vault's head, which must then outlive truncation.

Two parts cannot be fixed. Two stores that reach nobody else see the same whether the third is down or recovered, and must serve in the first case.
A rollback of every witness with its memory is an earlier moment.
