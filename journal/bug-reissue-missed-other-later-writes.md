# A reissue undid other later writes, and missed a restored account

**Found by** an independent model-run test of the runbook.

| How it showed | Cause | Fix |
|---|---|---|
| A token whose document changed after the list was reissued with the old one. | Only accounts were compared. | Its line fails. |
| A token that was deleted between two runs got a replacement. | Any deletion after the first run passed for the sweep. | Its line fails unless the replacement exists. A new list tells the two apart. |
| An account that a restore had brought back stayed revoked. | The list chose the name's later, removed UID. | It prefers the live one. |
| An operator deleted a revoked account and created it again, unchanged, in one batch. Its old tokens were listed and reissued. | An interrupted reissue writes the same rows, and must continue. | A reissue marks its request ID, which the vault reads from the entry. |
| The same after the list was made, in any number of requests. | Any equal account passed for the work of an earlier run. | A run first records the UID in `FILE.accounts`. A line in the file of secrets would have changed its documented format. |

**Tests.** `TestReissueFollowsRestoredAccountsAndLaterDocuments`. `TestPartialReissueContinues` had used a deletion in place of the sweep, and now expects the failure.

**Cost.** A reissue that continues after the sweep needs a new list. Each recreated account takes two fsyncs and the look-up of its request ID. A new list shows an account that an earlier release reissued as `deleted`.
An independent model-run test confirmed that. Such an entry equals an operator's, so the list cannot be right for both, and it errs toward issuing nothing.
The file of secrets is no evidence either: a run recreates the accounts of a whole batch before it writes one. `TestNewListContinuesTheReissueOfAnEarlierRelease` is marked as expected to fail, and checks the runbook's remedy.

**Second attempt at that case.** It concerns only 3c33107: 67ce6ce has no reissue, and 31139cc marks its request IDs. No source of evidence was sufficient, so no code changed.

| Evidence | Why it fails |
|---|---|
| The request's fingerprint, which covers the `expected_revision` that a reissue sends with its deletion | It hashes only the operations. An operator's conditional deletion and creation has the same one, and the tokens that it withdrew would be reissued. |
| An issued replacement in the file of secrets | 3c33107 takes any equal account for its own. On processes, it issued a valid token to an account that an operator had deleted and created again. |

The marked test and the account `replaced` of `TestReissueFollowsRestoredAccountsAndLaterDocuments` send the same batch and expect opposite results, so only the operator can decide.
In the same run on processes, the first list completed the reissue after the upgrade, and a new list skipped every line with exit code 0.
