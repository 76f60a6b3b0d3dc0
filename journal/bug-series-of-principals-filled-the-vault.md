# A series of principals could fill the vault

**Found by** a model-run review of [the fix for one writer](bug-one-writer-filled-the-vault.md), and reproduced in its simulation: ten principals filled 160 MiB.

**Cause.** Each principal could take over half of what remained, and always 4 MiB. A store also forgot at a restart whom it had refused.

**Fix.** The store sums the excess of the tokens and clients that it refuses.

| That sum exceeds | Refused |
|---|---|
| Twice the remaining space | A principal that goes beyond the sustainable rate by a sixteenth of the remaining space |
| Eight times the remaining space | Every operation above 32 KiB, except an operator's |

Both rules need an earlier refusal, and end when the vault is full. So a vault that is slow, absent or filled by other files refuses nobody whom it did not refuse before.
Summing the excess of all principals was rejected for that reason: three ordinary writers on a nearly full vault would have been refused for good. A reserve of a fixed share of the disk would refuse
bursts on any machine whose disk other files have mostly filled.

The refused principals are kept in `history_refusals.json`. The excess of the others is not, so each restart of all stores during a flood still gives that writer half of the rest.

**Still open.** Enough principals that each write little, one at the sustainable rate, or small writes while the vault is full or cut off. Take a thousand services that each write 100 KB once, and one thief of a thousand
admin tokens who does the same: the stores see the same entries, and must not stall the first. Only an operator can issue such a token. The outcome is a reported gap, after the alarm `filling`.

**Tests.** `TestSeriesOfPrincipalsCannotFillTheVault`, `TestLargeWritesOfAnyNumberOfPrincipalsLeaveSpaceForOrdinaryOnes`, `TestStandardLoadIsNotRefusedAfterASeriesOfFloods`, `TestRefusalOutlastsARestartUntilTheVaultHasSpace`.
`TestOrdinaryWritesOfAnyNumberOfPrincipalsCannotFillTheVault` is expected to fail.

**Cost.** After floods have taken two thirds of the space, another principal's burst gets a sixteenth of the rest instead of half. One fsync whenever the number of refused principals changes.
