# A refused restore blamed the vault's copies for the stores' release

**Found by.** An independent model-run test of the recovery fixes. [The servers' rule](bug-only-cli-required-every-copy.md) had introduced it.

**How it showed.** With the vault upgraded before the stores, a restore to a time before a recovery was refused, and the message asked for an upgrade of the copies.

**Cause.** Stores of the earlier release record no copy's revocations as sent.

**Fix.** The message names the stores too. The refusal stays, because the vault cannot tell that the restore revives no token.

**Test.** None in the repository: it needs two releases.

**Cost.** Until the stores are upgraded, such a restore needs `--allow-missing-copies`.
