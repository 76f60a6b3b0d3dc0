# One Go client executed a chosen request ID twice

**Found by** an independent model-run test of the clients.

**Symptom.** A deletion committed and its reply was delayed. The account was created again, and the client reloaded its token file. A repeat during the first call deleted the new account.
So did a repeat after a first call that a shard had rejected as not found.

**Cause.** A shard stores a request ID [for one admin token](bug-repeat-with-a-renewed-admin-token.md). The client remembered the token only once a call had returned, and only if it had committed or was unknown.

**Fix.** The client registers a supplied ID while a call with it runs, atomically with the look-up. It also remembers the rejections that a shard stores.
Keeping every ID from its first use would be simpler, but a write that was denied could then not be repeated with a new token.

**Tests.** `TestOverlappingRepeatUsesTheAdminTokenOfTheRunningCall` and `TestRepeatAfterARejectionKeepsItsAdminTokenOnlyIfAShardRecordedIt`.

**Failed attempt.** The first version also remembered the refusal of an overlapping call as unknown. An independent model-run test found that two refused calls then bound their ID to a revoked admin token.
Such a call is now remembered only if one of its own attempts may have reached a shard (`TestOverlappingCallKeepsItsAdminTokenOnlyAfterAnUnansweredAttempt`).

**Cost.** A write with a supplied ID takes one more lock twice, and the client holds up to 131,072 more records. The refusal of a call that overlaps another with its ID is an unknown outcome.
Calls with one ID keep the first token for as long as they overlap, because a running call may still commit with it. In an independent model-run test, eight goroutines that repeated one ID without a delay never reached the renewed token. With 20 ms between repeats they did.
