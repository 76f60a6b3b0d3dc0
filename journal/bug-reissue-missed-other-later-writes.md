# A reissue undid other later writes, and missed a restored account

**Found by** an independent model-run test of the runbook.

| How it showed | Cause | Fix |
|---|---|---|
| A token whose document changed after the list was reissued with the old one. | Only accounts were compared. | Its line fails. |
| A token that was deleted between two runs got a replacement. | Any deletion after the first run passed for the sweep. | Its line fails unless the replacement exists. A new list tells the two apart. |
| An account that a restore had brought back stayed revoked. | The list chose the name's later, removed UID. | It prefers the live one. |

**Still open.** An operator deletes a revoked account and creates it again in one batch, with the same scopes and document. Its old tokens are then listed and reissued. An interrupted reissue writes the same entry, and must continue.

**Tests.** `TestReissueFollowsRestoredAccountsAndLaterDocuments`, whose last assertion is expected to fail. `TestPartialReissueContinues` had used a deletion in place of the sweep, and now expects the failure.

**Cost.** A reissue that continues after the sweep needs a new list.
