# The console omitted what an operator needs to read it

**Found by** a model-run trial in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| One node's view of a partition looked like the cluster's. | The status did not name its source. | It has `reported_by`, which the page and `cluster status` show. |
| A revocation's preview showed revoked tokens and client secrets like any other. | It had only the vault's events. | The dry run reads the live records. |
| Errors named flags and gRPC codes. | They are the commands'. | The page replaces a flag with its field's label, and names the command for a flag without a field. |
| The chart had no time ticks. | | It has an axis with round UTC times. |
| With only the vault profile, no open job was listed. | The vault could read a job only by its ID. | It has `ListRestores`, which `restore status` uses too. |

**Cost.** The first version read every record of a dry run. With six nodes on two busy cores, that took 2.7 to 3.1 s instead of 0.8 to 1.7 s for 10,000 tokens,
and 31 to 35 s instead of 4.2 to 4.6 s for 100,000. It now reads the first 1,000, and the page says so.
It then took 1.6 to 2.2 s against 1.2 to 1.6 s, and 2.9 to 3.8 s against 2.8 to 2.9 s (two runs each).

**Tests.** `TestConsoleRevokesThePrincipalThatItNames` and `TestConsoleApprovesTheJobThatItShows`.
