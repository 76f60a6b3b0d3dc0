# Only a recovery ends a fork

**Problem.** After all stores returned to a backup, the vault raised a `fork` alarm and the shard refused checks. The alarm recommended
`vault epoch open`. That command exited with 0 and withdrew the evidence, and a token whose revocation the vault held was valid again. An earlier
model-run probe showed this in 3 of 3 runs; I did not repeat that probe. A copy sends its revocations only into a new epoch of the stores, and the
command started none.

| Option | Result |
|---|---|
| Warn in the help text | The wrong answer stays one command away. |
| Let the command merge revocations | It would be a second merge, without a quarantine, and a vault key could revoke at any time. |
| Delete the command, and follow every recovery by itself | A live operator could then start a hash chain in the vault without its operator. `trust-disk` and `recovery force --without-vault` still need that consent. |
| **Keep the command, and require a recovery in the vault's server** | Chosen. |

**Design.** `vault/ingest/fork.go` has the rule: a copy with a fork in its archived epoch starts a new chain only if a store reports a later epoch.

- A refusal in `OpenEpoch` alone would not suffice. An epoch that was opened just before the copy noticed the fork switched off the comparison, and
  the next image was accepted unseen. A pending epoch now hides nothing, and the rule is applied again when the copy crosses the boundary, and before
  it follows another copy across one.
- The times by which one copy's opening settled the other copies' evidence are deleted. So is the exception that
  [turned a former cluster's recovery into a fork](bug-new-cluster-is-stopped-by-a-former-recovery.md), which existed only so that an opening could settle it.
- A fork inside a gap raised an alarm and stopped nothing, so `recovery force` would not have selected its shard, and it would have had no remedy
  left. It now contradicts the shard too.

**What failed.** The first version compared the stores' epoch with one that a background task reads, and which is absent just after a start. It is
now read on demand. I also expected one gap after the recovery, as after the former opening. There were up to three adjoining ones, because the
recovery names its source, and the vault reports the forked entries up to it as missing. The test now expects one interval with one boundary.

**Tests.** `TestRecoveryMergesARevocationThatARollbackLost`, `TestRecoveryAdmitsANewClusterAfterARecoveryOfTheFormerOne`, and `internal/vault/fork_test.go`.

**Cost.** A fork takes three commands instead of one. A refusal takes 3 s, because the copy first waits for two polls of the stores. A copy of the
previous release still accepts a fork until it is upgraded.
