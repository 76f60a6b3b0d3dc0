# The approval ignored a store that had returned with a newer log

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** Two intact stores returned between `recovery force` and `approve`. A revocation and an account were lost.

**Cause.** Only a seed that did not wait for the vault compared the logs again.

**Fix.** Both paths use `isSeedReady`, which asks every store. A waiting seed hands its shards to a newer log at once, all in one epoch. `approve` plans again if that happens during its transfers.

**Test.** `TestApprovalContinuesFromAStoreThatHasReturned`.

**Cost.** Seeding takes up to a second longer if a lost machine does not refuse connections.
