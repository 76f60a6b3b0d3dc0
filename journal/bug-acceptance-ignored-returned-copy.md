# The acceptance ignored a copy that missed the approval

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** Only vault-a had a revocation. It was down during `recovery approve`, and current at `recovery accept`. The token became valid.

**Cause.** One copy's offer counted as the whole vault's.

**Fix.** Copies [merge](bug-returned-machine-kept-its-revocations.md) by themselves. The leader refuses the acceptance while a copy that has called it in the last 7 s is not done, and during its own first 7 s unless all are. The node that takes the
operator's call does the same for reachable stores.

The first version let an approved recovery end without an unreachable copy, since its zone is often the lost one and it merges on its return. But a copy that was only restarting then left a revoked token valid, and nobody had
decided that. The stores cannot clear such a copy either: it may have pulled from the lost ones alone. The acceptance now names it, and needs `--allow-missing-copies`.

**Test.** `TestAcceptanceIncludesACopyThatMissedTheApproval`, `TestCopyThatReturnsAfterTheAcceptanceRevokes`, `TestAcceptanceNeedsTheRevocationsOfTheVault`.

**Cost.** An acceptance can take 7 s longer. A reachable machine that cannot send must be stopped. A script that accepts while a copy is down needs the flag.
