# An unreadable approval stopped a vault node's start

**Found by** a model-run review of the code.

**How it showed.** One damaged file in `data/approvals`, even of a job that was closed long ago, kept the node from starting and so from archiving.

**Cause.** Loading the approvals failed at the first error.

**Fix.** The node logs the file, reports it in that job's status, and applies nothing of the job. The other copies finish it, or an operator approves it again.

**Test.** `TestUnreadableApprovalIsReportedAndCanBeRepeated`.

**Cost.** That node does not keep the job's target time from expiring.
