# A drain ends early after a restart

**Found by** one failure of `TestStoreWithTheOnlyUnarchivedLogIsNotRemoved`. Within a second of a drained store's restart, `drain-node` exited with 0, and `remove-node` then rightly refused, because the vault
still lacked the store's entries. The cause was not traced.

**State: open.** The test marks that one refusal as a known bug, and still requires the removal and the complete history.

The same run failed `TestRevocationAfterTrustingAnOlderDiskHolds`: it ran `trust-disk b1` as soon as both stores listened, and was refused because the node that took the call did not reach c1 yet. That is the test's race, so it now waits until no running node refuses the plan. Waiting for any one node was not enough, and failed 1 of 3 runs.
