# An auditor's timeline printed errors, and a rule expired in 2106

**Found by** model-run trials of the operator's commands.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| An auditor's `vault timeline` printed `PermissionDenied`. | Its suggestion calls the restore service. | Auditors may call `FindEarlierWrites`, which counts events that they can list. A plan stays refused, and the command says that it takes an operator. | `TestAuditorReadsEventsAndChangesNothing`, `TestTimelineSaysThatAnAuditorCannotPlan` |
| `vault events` gave a federation rule an `expire_time` in 2106. | That value encodes "no expiry" in an ID. | The field is omitted. | `TestEventOfARecordThatNeverExpiresHasNoExpireTime` |

**Cost.** An event does not tell a rule from an imported token that never expires, so that loses the field too.
