# A committed write was answered `PERMISSION_DENIED`

**Found by** an independent model-run test of the clients.

**Symptom.** An admin account lost its last write scope during a batch of its token. All 10,000 results were `PERMISSION_DENIED`, although thousands of the accounts existed. A single write whose reply was lost showed the same.

**Cause.** The gateway [authenticates again](bug-revoked-admin-token-commits-later.md) before it repeats a call, and trusted every rejection of a call with a request ID. But a shard neither reads nor writes the request's row for a principal that can write nothing.

**Fix.** After an earlier attempt, such a principal's rejections are `UNAVAILABLE`. The rule is in the gateway, because only it knows of that attempt's principal, and so it holds with stores of earlier releases too.

**Test.** `TestCommittedWriteIsNotRejectedAfterItsScopeIsRemoved`, on processes, failed 4 of 4 runs before the fix. A version with a batch showed the bug in only 2 of 5.

**Cost.** A write that the removal of the scope has stopped is unknown even if nothing of it committed, as after the token's revocation.
