# The tokens of a restored and deleted account were swept early

**Found by** a model-run review of the code, and reproduced in a unit test.

**How it showed.** An account was deleted, restored and deleted again. Its tokens were removed 24 hours after the first deletion, not the last, so they
were `UNKNOWN` instead of `ACCOUNT_DELETED`. Nothing was lost: a later restore takes them from the vault.

**Cause.** A deletion schedules its sweep in a row that is keyed by time. The restore left that row, and the sweep passed over it only if the account was live at that moment.

**Fix.** A restore that recreates an account records the time in a row keyed by name and UID. The sweep passes over deletions from before it, and removes the row with the
account's last tokens. The restore cannot delete the scheduled row itself, because a comparison with live rows does not know the deletion's time.

Earlier releases ignore the new row, so it needs no format level. An account that one of them has restored, or sweeps, behaves as before.

**Test.** `TestTokensStayForTheRetentionAfterTheLastDeletionOfARestoredAccount`.

**Cost.** A row of 18 bytes plus the name for each recreated account, and two reads for each swept one.
