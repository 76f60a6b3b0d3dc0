# The repeat of a partly refused batch changed its order, or replayed the refusal

**Found by** independent model-run tests of the write semantics and of recorded histories.

**Symptom.** A writer over its quota sent 256 issuances and a revocation of their account's tokens. Only the revocation committed. The repeat then issued 256 valid tokens after it.
In a smaller batch, the repeat returned the stored refusal although its cause had ended.

**Cause.** A part of a batch had one stored result for each operation, or no row if all were refused. So a refusal was final next to a permitted operation, and otherwise forgotten without regard to the later parts.

**Fix.** A stored refusal no longer decides its operation. A repeat evaluates it again, and adds the result to the row with its own commit time. If a later operation on the same account or token has run, in any part, it is rejected
with `FAILED_PRECONDITION` instead. An operation that would still be refused gets that refusal with its text, from a trial evaluation.

A gateway can have an attempt of its own in flight when it reports a refusal. So after such a retry the row records the call's arrival time, and the refusals are final for attempts up to it.

Refusing the rest of an account's operations after a refused one would keep the order too, but no quota may refuse a revocation.

**Tests.** `TestRepeatOfAPartlyRefusedBatchKeepsItsOrder`, on processes, failed before the fix. `TestRepeatRunsRefusedOperationsOnlyInTheBatchOrder` and `TestRefusalIsFinalForTheGatewaysOwnDelayedAttempt` cover the rules.
`TestWriterCannotExhaustTheMemoryOfTheSmallestGateway` no longer excuses a replayed refusal.

**Cost.** Each part reads the rows of the later ones: up to 1,560 point reads for 10,000 operations on one shard. The row has two new fields, which a leader of an earlier release ignores.
