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
