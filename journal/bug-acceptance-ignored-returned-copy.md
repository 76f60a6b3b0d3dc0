# The acceptance ignored a copy that missed the approval

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** Only vault-a had a revocation. It was down during `recovery approve`, and current at `recovery accept`. The token became valid.

**Cause.** One copy's offer counted as the whole vault's.

**Fix.** Copies [merge](bug-returned-machine-kept-its-revocations.md) by themselves. The leader refuses the acceptance while a copy that has called it in the last 7 s is not done, and during its own first 7 s unless all are. The node that takes the
operator's call does the same for reachable stores. An unreachable copy does not block an approved recovery: its zone is often the lost one, its writes lie in the interval that the operator accepts, and it merges on its return.

**Test.** `TestAcceptanceIncludesACopyThatMissedTheApproval`, `TestAcceptanceNeedsTheRevocationsOfTheVault`.

**Cost.** An acceptance can take 7 s longer. A reachable machine that cannot send must be stopped.
