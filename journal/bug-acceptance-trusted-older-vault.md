# The acceptance took an older vault's silence for agreement

**Found by.** An independent model-run test of the operator's tools.

**How it showed.** With a vault of the first release, `recovery accept` reapplied nothing and exited with 0. A quarantine from before the upgrade ended likewise.

**Cause.** Any finished restore cleared the flag that made the acceptance wait, and the first release never set it.

**Fix.** Only a completed [merge](bug-returned-machine-kept-its-revocations.md) counts. Whether there is a vault comes from the leader's configuration, not from the row. A reachable store of an earlier release refuses the acceptance too.

**Test.** `TestAcceptanceNeedsTheRevocationsOfTheVault`. Both cases were also run on processes of the first release.

**Cost.** Stores and copies must be upgraded, or stopped, before an acceptance; `--without-vault` skips the copies.
