# A drain ended early after a restart

**Found by** one failure of `TestStoreWithTheOnlyUnarchivedLogIsNotRemoved`.

**How it showed.** Within a second of a drained store's restart, `drain-node` exited with 0, and `remove-node` then rightly refused, because the vault still lacked the store's entries.

**Cause.** The command counted the replicas in the store's status. A store that is down, or to which the called node has not reconnected, has no status, and so counted as empty.

**Fix.** The cluster's status applies the rule of `remove-node` to each unreachable store that is draining, and the command waits while that rule refuses. Waiting for every unreachable store would never end for a dead one.

The first version also waited for the stores that a forced recovery had given up, whose removal an independent model-run test had already found refused. The topology now lists those until they answer again, and both commands exempt them.

**Tests.** That test now drains the store while it is down. `TestStoreThatARecoveryGaveUpIsRemovableUntilItReturns`.

**Cost.** While any store is draining, a cluster status probes every store's backlog.

The run that found this also failed `TestRevocationAfterTrustingAnOlderDiskHolds`: it ran `trust-disk b1` as soon as both stores listened, and was refused because the node that took the call did not reach c1 yet. That is the test's race, so it now waits until no running node refuses the plan. Waiting for any one node was not enough, and failed 1 of 3 runs.
