# The acceptance used the operator's clock

**Found by.** An independent model-run test of the operator's tools, and ten seeds of `TestLifeCycleEqualsModel` that it ran.

**How it showed.** The stores' clocks were 2 h ahead for 2 s. After `recovery force --without-vault`, `recovery accept` failed with a healthy vault and advised `--without-vault`, which would have made a revoked token valid.

**Cause.** The command reapplied the vault's revocations through an empty restore to the operator's present. Commit times never go back, so that time lay in a `clock_mismatch` gap.

**Fix.** Copies [send their revocations](bug-returned-machine-kept-its-revocations.md) without a restore. That left a plan to the same time as the test of whether a copy had the new epoch, so the command still
waited for its whole timeout and then warned falsely. It now reads each copy's status, and compares only commit times.

**Test.** `TestAcceptanceDoesNotDependOnTheOperatorsClock`.

**Cost.** None.
