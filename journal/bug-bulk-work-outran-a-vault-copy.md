# Imports and restores outran a vault copy

**Found by** the benchmarks of [the import](token-import.md), and traced in a model-run review.

**Symptom.** One copy lagged 37 s during an import and 23 s during a restore.

**Cause.** Pacing watched the fastest copy, slowed only imports, and only to their minimum rate.

**Fix.** A store measures the age of its oldest import or restore entry that the slowest following copy lacks. From 3 s both run at their minimum rate, and from 5 s the store refuses their
batches as overloaded, which both senders repeat. Ordinary writes are not affected.

A pause at 20 s would be too late: if the work is four times as fast as the copy, its newest entry waits four times as long as its oldest. The copy's whole lag is the wrong measure too,
since a copy with a long `flush_interval` would pause the work for ever. A copy that has stood still for 10 s or is a minute behind is ignored, so that no restore waits for an outage or a refill.

An independent model-run test of the fix found that killing a copy refused a caller of 10 single imports per second for 2 s. About 40 tokens per second now pass a pause.

**Tests.** `TestRestorePausesForTheSlowestCopyWhileWritesContinue`, on three stores in one process, and `TestStoppedOrRefillingCopyPacesNothing`. On processes, `token import` of 400,000 tokens
finished through 1,009 refusals while one copy was paused four times for 6.3 s. It counted 500 of them as already imported, after a repeated batch. The import of 30 million tokens was not repeated.

**Cost.** Long imports and restores run at the speed of the slowest copy. Copies of an earlier release report no head, and pace nothing.
