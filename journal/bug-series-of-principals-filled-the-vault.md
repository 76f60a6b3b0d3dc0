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

**Still open.** Enough principals that each write little, one at the sustainable rate, or small writes while the vault is full or cut off. Take a thousand services that each write 100 KB once, and one thief of a thousand
admin tokens who does the same: the stores see the same entries, and must not stall the first. Only an operator can issue such a token. The outcome is a reported gap, after the alarm `filling`.

**Tests.** `TestLargeWritesOfASeriesOfPrincipalsCannotFillTheVault`, `TestLargeWritesOfAnyNumberOfPrincipalsLeaveSpaceForOrdinaryOnes`, `TestStandardLoadIsNotRefusedAfterASeriesOfFloods`, `TestRefusalOutlastsARestartUntilTheVaultHasSpace`.
`TestOrdinaryWritesOfAnyNumberOfPrincipalsCannotFillTheVault` is expected to fail.

**Cost.** Once the remaining space is below half of what floods have taken, for any reason, another principal's burst gets a sixteenth of the rest instead of half. One fsync whenever the number of refused principals changes.
