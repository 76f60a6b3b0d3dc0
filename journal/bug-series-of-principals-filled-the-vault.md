# A series of principals could fill the vault

**Found by** a model-run review of [the fix for one writer](bug-one-writer-filled-the-vault.md), and reproduced in its simulation: ten principals filled 160 MiB.

**Cause.** Each principal could take over half of what remained, and always 4 MiB. A store also forgot at a restart whom it had refused.

**Fix.** The store sums the excess of the tokens and clients that it refuses.

| That sum exceeds | Refused |
|---|---|
| Twice the remaining space | A principal that goes beyond the sustainable rate by a sixteenth of the remaining space |
| Six times the remaining space | Every operation above 32 KiB, except an operator's |

Both rules need an earlier refusal, and end when the vault is full. So without a flood, a vault that is slow, absent or filled by other files refuses nobody whom it did not refuse before.
Summing the excess of all principals was rejected for that reason: three ordinary writers on a nearly full vault would have been refused for good. A reserve of a fixed share of the disk would refuse
bursts on any machine whose disk other files have mostly filled.

**Regression.** An independent model-run test showed that after one flood, any later loss of space made the first rule refuse every ordinary writer, even a disable: it had dropped the floor of 4 MiB, and the test of whether the space went elsewhere.
Both apply again, and below them only operations above 32 KiB are refused (`TestEarlierFloodGetsNoSmallWriterRefused`). Such a principal no longer adds to the sum, so the second factor went from eight to six, which keeps as much space.
The price is that each principal of a series can again take 4 MiB in small operations.

The refused principals are kept in `history_refusals.json`. The excess of the others is not, so each restart of all stores during a flood still gives that writer half of the rest.

**Tokens of one account.** On processes, 25 tokens of one account, each with 3 MiB of small writes, were never refused by a vault with 80 MiB of space. That is what a runaway job with renewed or parallel tokens does.
Each entry now has a hash of its admin token's account and reserved scopes, and the excess is counted for that, as it is for a renewed certificate's name. Tokens of one account with different prefixes stay apart.
It costs 9 bytes per entry, and the replacement of a refused token is refused too, unless it is on another account. Earlier releases ignore the field, and their gateways' writes are counted by token.
Charging the written prefix was not built: it would refuse the other writers of that prefix, such as one that disables an account.

**Not fixable within the guarantees.** Small writes of enough different accounts or certificates, of one at the sustainable rate, or while the vault is full or cut off. Take a thousand services that each write 100 KB once, and one thief of their
admin tokens who does the same: the stores see the same entries. Finite disks must then refuse both or drop history, and the guarantees forbid stalling live writes for the vault, but allow a reported gap.
Only an operator can issue such a token, and the alarm `filling` comes first.

**Tests.** `TestSeriesOfTokensOfOneAccountCannotFillTheVault` (processes), `TestLargeWritesOfASeriesOfPrincipalsCannotFillTheVault`, `TestLargeWritesOfAnyNumberOfPrincipalsLeaveSpaceForOrdinaryOnes`, `TestStandardLoadIsNotRefusedAfterASeriesOfFloods`, `TestRefusalOutlastsARestartUntilTheVaultHasSpace`.
`TestOrdinaryWritesOfAnyNumberOfPrincipalsCannotFillTheVault` is expected to fail.

**Cost.** Once the remaining space is below half of what floods have taken, for any reason, another principal's burst gets a sixteenth of the rest instead of half. One fsync whenever the number of refused principals changes.
