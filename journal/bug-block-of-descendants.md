# Blocking a thief's admin tokens left accounts damaged, or was silently partial

**Found by** a model-run test of [the tracing of admin tokens](bug-minted-admin-tokens-were-legitimate.md), on processes.

| How it showed | Cause | Fix |
|---|---|---|
| `restore run --block operator:NAME` left an account disabled and its token deleted, against the plan. | The command added the thief's token on that account to the blocked principals, and the account of a blocked token gets no access back. | The specification lists such tokens in `descendant_principals` too. The stores and the vault block their writes, and restore their accounts. |
| With a lagging vault, `restore open` omitted an admin token, whose write the job then kept. | The trace reported the lag as a gap, which nothing read. An error was only a warning. | `open` and `run` open no job after a gap or an error. `run --accept-reinstated-writes`, which already accepts an incomplete history, continues with a warning. |
| During an upgrade, `vault revocations` omitted the revocations of the admin tokens that it counted. | A copy of the earlier release ignores the request's descendants. | A page confirms that they were applied. The command takes another copy, or fails. |

| Option for the first | Verdict |
|---|---|
| Exempt every blocked token that is younger than the target time | Not built. It changes the documented effect of `--block token:ID`. |
| Let `plan` add the descendants too | Not built. The plan would be right, but the account would stay damaged. |
| **Mark the descendants in the specification** | Chosen. A node of the earlier release ignores the mark, and gives less access back. |

**Cost.** With a lagging vault, the trace waits for `--timeout` instead of 2 s before it refuses. The check path and ordinary writes are unchanged.

**What remains.** `open` without a vault profile only warns. A refusal would break the documented procedure for a live operator alone. A token that
the operator issues after the trace, outside the range, is not blocked either.

**Tests.** `TestBlockedDescendantDoesNotRestrictItsAccount` on processes, `TestBlockOfAnOperatorIsRefusedWithAnIncompleteHistory` and
`TestRevocationsOfDescendantsNeedACopyThatAppliesThem`.
