# A second restore brings back what the first has undone

**Problem.** A thief adds a scope and issues a token, and a job then deletes the account. One restore undoes the thief. A second, to just before the job, recreates the token and the scope, since that time has them.
The state is as specified, but the plan listed those writes as ones that "stay", and the timeline suggested that time. An independent model-run test found this.

| Option | Verdict |
|---|---|
| `--block` omits the principal's earlier writes | Not built. The result would be no state that ever existed, and a blocked provisioner's legitimate records would be lost. |
| Refuse such a target | Undoing a wrong restore is exactly this operation. It was [later built](bug-blocked-principals-writes-came-back.md) for blocked principals only. |
| Compare the target with the intervals of earlier jobs | The first design. It assumed that the vault indexes job rows, which it does not. |
| Blame the last writer of each row that a restore wrote | Not built. Any later write to the account would hide the thief. |
| **Compare each field along the row's history** | Chosen |

The plan already knows who wrote each row after the target time. Only for a row that a restore wrote does it read the history. For each field that the restore changed, it goes back to the last version with the restored value.
The changes in between that precede the target time come back. Repeating a restore reports none. For a `--block` principal, the plan also reports access that it wrote last and that another principal removed, which needs no further read.
That rule missed [four cases](independent-test-of-revocations-and-requests.md), so the plan now also says when earlier writes may come back.

The timeline plans its own suggestion if a restore has run since, and moves it back until nothing comes back. That also undoes more legitimate writes, which the plan shows.

**Cost.** Two more index scans for each row that an earlier restore wrote. This was not timed at full size.

**Limits.** If the job deleted the thief's token itself, the first restore did not write that row, and only `--block` reports it. A plan with `history_incomplete` may report nothing. A field that returns to an old value by chance can be reported although the restore did not undo that write.

**Tests.** `TestSecondRestoreReportsTheWritesThatTheFirstHasUndone` and `TestPlanReportsABlockedPrincipalsWritesThatAnOperatorHasUndone`, on processes.
