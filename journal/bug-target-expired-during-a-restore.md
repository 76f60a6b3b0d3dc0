# A restore's target time could expire while the job ran

**Found by** an independent model-run test, which saw it once.

**How it showed.** A job stayed open and half applied after the history of its target time had expired.

**Cause.** Expiry knew nothing of restores.

**Fix.** A node keeps the target time of each job that it has approved and not seen closed. A job that is only open keeps nothing, because a
live credential must not decide what the vault stores, and it has changed nothing yet.

A later review found that the history could still expire between an approval's validation and its record, which may be seconds apart. The target time is now kept from the start of the call.

**Tests.** `TestTargetTimeOfAnApprovedRestoreDoesNotExpire`, on the archive alone, and `TestTargetTimeIsKeptWhileItsApprovalIsValidated`.

**Cost.** A stalled, approved job delays expiry until it is cancelled.
