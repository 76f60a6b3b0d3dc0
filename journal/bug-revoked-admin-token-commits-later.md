# A revoked admin token's write committed 25 seconds later

**Found by** an independent model-run test of the write semantics.

**Symptom.** An admin token sent 9,999 rotations without a `ttl` and one issuance. The issuance committed 25 s after the revocation of the admin token and of the
prefix had returned, and gave a valid token.

**Cause.** A write was authenticated once, on arrival. The caller could prolong what followed: each rotation made the gateway read a 1 MiB document. The wait for a leader (10 s), a
leader's queue (60 s) and the 40 parts of a batch have the same effect.

**Fix.**

- Before each attempt that it sends, the gateway authenticates the caller again if the last time is over 100 ms ago. That covers client certificates too, but not operators.
- An admin token's write carries a deadline, 2 s after the start of that check. A leader evaluates no part after it. The gateway then checks the token again and repeats the call, and
  the request ID keeps the earlier parts from running twice. The gateway uses the latest time that the clocks allow and the leader the earliest, so one wrong clock refuses nothing.
- The read of a lifetime omits the document.

A limit on the time in the leader's queue would need no clocks, but would miss a write that waits in the socket of a paused leader. No bound of zero is possible without a
transaction between the admin token's shard and that of the write.

**Tests.** `TestRevokedAdminTokenCannotFinishASlowBatch`, on processes: before the fix the issuance committed 6.7 s late. `TestWriteAfterItsAuthorizationDeadlineIsNotEvaluated` covers the leader.

**Cost.** A write that has waited 100 ms costs one more check per shard, on the barrier path. One that waits 2 s at a leader is sent again. A store of an earlier release ignores the deadline.

## From two seconds to none

An independent model-run test got about 30,000 issuances into those 2 s. The claim above was wrong: a bound of zero after the revocation *returns* needs no transaction.

| Option | Verdict |
|---|---|
| The revocation returns 2 s late | Only as the fallback. The same writes commit, and every prefix revocation would be slow. |
| Leaders refuse every write that was authorized before any such revocation | Not built. A series of revocations would starve all admin tokens. |
| **Leaders refuse those of the affected accounts** | Chosen |

A shard marks each result that may withdraw access from an account with a scope to write or revoke. For those, and for a prefix, the gateway calls every leader before it answers. The leader adds a fence in memory, and replies once its earlier entries are
released. A fenced write goes back to its gateway, which checks the token again. The fence compares both the time at which the write arrived, on the store's monotonic clock, and that of its check. So a write passes only if it is delayed in the network
*and* its gateway's clock is wrong. A new leader has no fence, so a gateway also checks again when it has learned of a leader since the last check.

A client certificate's writes now have the deadline too. An operator is authenticated again after a wait, but has no deadline, so that wrong clocks cannot lock it out. A token that expires, or that a restore removes, still has the deadline, which is now 1.5 s.
So does the second of two overlapping withdrawals. Later sections close these cases.

The first version fenced the whole account for any of its tokens. An independent model-run test showed that 12 revocations per second then starved the account's valid token. A fence now names only the tokens that lose a permission
(`TestWithdrawalsOfOtherTokensDoNotStarveAnAdminToken`). The same test showed that a fallback of 2.1 s outlasted the Go client's first attempt, so that the wait began again.

**Tests.** `TestNoWriteCommitsAfterTheWithdrawalOfItsAdminTokenReturns` and `TestAdminTokenCanBeRevokedWhileAnotherShardIsUnreachable`, on processes, failed before the fix. `TestWriteThatWasAuthorizedBeforeARevocationIsNotEvaluated` covers the leader.

**Cost.** Such a request takes two more round trips between zones, or 1.6 s if a leader is unreachable. In three alternating runs on a saturated machine, the median revocation of an admin token went from 7, 11 and 8 ms to 17, 21 and 19 ms. After a withdrawal from a whole account, its new tokens wait about 100 ms. Each revocation of a token reads its row.

**While the clocks disagree.** The deadline counts from the latest possible time to the earliest, so one clock that was 30 s fast made it 31.5 s. An independent model-run test then got issuances past the 1.6 s wait in 4 of 10 runs.
Comparing the most likely times instead would refuse every token's writes wherever two nodes judge differently. So a fence lasts longer by the span, and a request that cannot reach a leader is not acknowledged meanwhile
(`TestFenceOutlastsADeadlineThatTheClocksProlong`, `TestUnansweredCompletionIsNotAcknowledgedWhileTheClocksDisagree`).
A further test restarted the revoking gateway, which then knew no span. So it must also have an agreed time.

## A leader that returns

An independent model-run test held a write on its way to store A, moved the shard to B, revoked the admin token, and moved the shard back. Only B had the fence, and A committed the write
about 110 ms after the revocation had returned. The gateway checks the token again for each new leader, but cannot recall what it has sent.

| Option | Verdict |
|---|---|
| Every replica gets the fence | Not built. A revocation would wait for stores that are down, and a restart loses the fence anyway. |
| A new leader fences every token | Not built. It relies on the clocks, and adds 100 ms to every change of leader. |
| **A write names the term of its route, and a leader refuses any other** | Chosen |

The token is checked after that term began, so a later withdrawal is fenced in that term or in a later one, which the write cannot commit in. A store that restarts has a new term too.
The field is set where every attempt is built, so it covers local stores, streams, batches and prefixes. Restores and imports are for operators, whom no fence concerns.

**Tests.** `TestNoWriteOfARevokedAdminTokenCommitsAtAReturningLeader`, on processes, failed in 3 of 3 runs before the fix. `TestWriteThatWasAuthorizedInAnEarlierTermIsNotEvaluated` covers the leader.

**Cost.** About 3 bytes per write. The bug remains for a gateway or a store of an earlier release.

## Operators, expiry and overlapping withdrawals

| Case | Fix | Not chosen |
|---|---|---|
| An operator's certificate was denied while its write was in transit. | The write names its certificate, and the leader consults its own deny list. | A deadline: wrong clocks could lock the operator out, and a paced import that takes longer would start over. |
| The admin token expired while its write was in transit. | The leader compares the expiry in the principal's name with the entry's time. | Lowering the deadline: the fences derive the time of the check from it. |
| A second withdrawal found the scope already gone, and so fenced nothing, while the first one's gateway was slow or dead. | A name that loses a scope to write or revoke, also to a restore, keeps a row. Every later withdrawal from it fences. | Fencing every account: each deletion would need every shard. A row that expires: the first entry may commit long after its commit time. |

**Tests.** `TestNoWriteCommitsAfterItsAdminTokenHasExpired`, on processes, and `TestSecondOfTwoOverlappingWithdrawalsRequestsAFence`. Both were marked as failing.
`TestNoWriteCommitsAfterItsOperatorCertificateIsDenied`, on processes, failed before the fix. It replaces a marked test that only required a deadline.

**Cost.** About 120 bytes in each request of a certificate between nodes. A deny list that only gateways have does not stop such a write. One permanent row for each such name, which earlier releases store without reading it. A later write of that account's scopes delays its tokens by about 100 ms, at most once in 2.5 s.
At first each did, and an independent model-run test starved a valid token with 20 unchanged updates a second. They now share the fence of the removal (`TestRequestsThatWithdrawNothingShareTheFenceOfAnEarlierOne`).

## Restores

A restore added no fence, so the write of a token that it removed could commit after the job had finished. The job's shards finish independently, so a fence at each one's end could precede the removal on another.

**Fix.** A step that changes an account with a scope to write or revoke, or one of its tokens, sets a flag in the job's row. After the last step, the copy that finishes the shard first waits until the deadlines of such writes have passed.
The flag survives a change of leader or of copy. Waiting in every job would need no flag, but would slow the restores that touch no admin account.

**Test.** `TestNoWriteCommitsAfterTheRestoreThatRemovesItsAdminTokenHasFinished`, on processes.

**Cost.** 1.6 s for such a restore. A vault node or leader of an earlier release does not wait.

### While the clocks disagree

The span of the clocks prolongs the deadlines, and the wait did not follow. With two zones 30 s ahead, the removed token issued tokens after the job had finished.

**Fix.** After the wait, the copy calls `FenceAdminTokens` on every shard's leader, and finishes only once all have answered. A leader that knows a span fences the admin tokens in the job's range, as it does for a revocation and with
the same limits. Any other leader does nothing, because there the deadlines have passed. Waiting for the span instead would delay the job for as long as the clocks differ.

**Tests.** `TestNoWriteCommitsAfterTheRestoreOfItsAdminTokenWhileTheClocksDisagree`, on processes, failed without the fence in 4 of 4 runs on one shard, and in 4 of 4 with the token and the write on different stores.
`TestShardThatChangedAnAdminAccountFinishesOnlyAfterFencingEveryShard` covers the vault, and `TestRangeFenceRefusesOnlyEarlierChecksInItsRange` the leader.

**Cost.** Such a shard finishes only while every shard has a leader. While the clocks disagree, each delays the writes of the range's valid admin tokens by about 100 ms. A store of an earlier release lacks the call, and is skipped.

An independent model-run review raised two doubts. The clocks may be corrected between a check and the fence: three runs showed no late write, but did not confirm that the span had ended.
A change of leader after the fence was not tried.

### Between the step and the job's end

A write can still commit in that interval, as it can between a revocation's commit and its return. This was a known issue with a test that was expected to fail.
The promise is now "no write after the job ends", because no caller can observe the step as an acknowledgement.

**Failed attempt.** The leader fenced each step's account as it evaluated the step. That passes the marked test, which has one shard, but a fence is local to its store. On processes, with the write's shard led by another store,
writes committed 164 to 206 ms after the step in 3 of 3 runs, and with one leader for both in 0 of 3. It is undone. A fix needs every shard to hold the account's writes from before the step until after it.
That hold must survive a change of leader, so it needs a new row, and it would stop the account's valid tokens whenever the job stalls. It was not built.

### Cancelled and failed jobs

Only the vault's path to a finished job waited. A gateway's cancellation, the vault's, and the failure of a job all closed it at once.

| Option | Verdict |
|---|---|
| Each canceller sleeps before it answers | Not built. There are three, and a status call would report the end during the sleep. |
| `close_time` is set 1.6 s ahead | Not built. The last step can be released long after the cancellation was evaluated, and tokens are valid until then. |
| **The leader waits, and then commits the final `close_time`** | Chosen |

The cancellation marks the job's row. Any call that reads a marked row waits 1.6 s after its release and clears the mark, so the wait survives a change of leader and the canceller's failure.
A cancellation also fences the range while the clocks disagree, and the canceller repeats it once, so that each fence follows the last step of every shard. That repeat has no test with stepped clocks.

`TestNoWriteCommitsAfterTheEndOfACancelledRestoreThatRemovedItsAdminToken` replaces the marked test. The cost is 1.6 s and one entry, only on a shard whose steps changed an admin account.
