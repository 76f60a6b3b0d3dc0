# A delayed attempt undid a later change of the membership

**Found by** a model-run review after the [same fault in federation rules](bug-delayed-rule-attempts.md). A model-run test then showed it: a call that set one
voter per zone waited in a paused gateway, and undid a later call that had set two.

**Cause.** The Go client repeats these calls on other gateways because they are idempotent. But setting a value twice is harmless only if nothing has changed it
in between. They had no request ID, and no node tested their age.

**Fix.** The client's `Connection()` gives every unary call a request ID and an attempt time in its metadata. The metadata group's leader stores each operator's
result in the topology, also a rejection and a change of nothing, and answers other attempts from there. It refuses an attempt that reached its node over a minute ago.

| Option | Verdict |
|---|---|
| The caller sends the topology version that it expects | Not built. It needs a read first, and the placement controller changes the version at any time. |
| A `request_id` field in each request | Not built. Existing programs that use `Connection()` would not set it, although the client repeats their calls. |
| Remember the IDs in the leader's memory | Not built. A delay often comes with a change of leader. |

| Other calls that use `Connection()` | Finding |
|---|---|
| `OpenRestore`, `CancelRestore` | Each shard keeps the job's row for 30 days, so an attempt cannot reopen a closed job. A rejection is not stored, so the client now reports an unknown outcome if an earlier attempt had no answer. Both now refuse an old attempt. |
| `ForceVerification`, `StartRecovery`, `AcceptLoss` | Unchanged. They name the plan's topology version or the epoch. |
| `Bootstrap` | Unchanged. It changes nothing in a formed cluster. |

**Tests.** `TestDelayedOperatorCallsUndoNothing`, on processes, failed before the fix. `TestRecentChangesAreBoundedAndOlderAttemptsRefused` tests the bounds.

**Cost.** A rejected or needless change now takes a commit of the metadata group and a topology version. The topology keeps at most 256 results, of about 30 bytes plus
a rejection's message, until a change at least 16 minutes later. A leader of 61c3ceb4 ignores them. A store without a gateway notices a delay only by the attempt time.
