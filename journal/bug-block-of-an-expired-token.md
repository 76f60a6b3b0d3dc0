# `--block` of an expired token gave its account access back

**Found by** an independent model-run test of the vault.

**How it showed.** An operator disabled an automation's account, and restored with `--block token:ID` over an hour after that token had expired. The restore enabled the account.

**Cause.** The shard and the plan found the token's account through its marker, which the sweep removes after the expiry.

**Fix.** The vault takes the marker from its history, and names the blocked UIDs in that account's steps. The shard applies its one rule to those too.

**Test.** `TestAccountOfABlockedTokenStaysDisabledAfterTheSweepOfThatToken`.

**Cost.** One field. It needs upgraded stores and vault nodes.
