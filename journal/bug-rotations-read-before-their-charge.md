# A batch of rotations ran at a revocation's priority before it was charged

**Found by** an independent model-run stress test, in which an operator's calls got `OVERLOADED`.

**Symptom.** An admin token with a limit of 60 revocations made a gateway read 10,000 lifetimes for each batch, with the budget and priority of revocations. Only then was the batch refused.

**Cause.** The rate limit was charged after those reads.

**Fix.** It is charged before them.

**Test.** `TestBatchOfRotationsIsChargedBeforeItsReads`, on processes. It failed before the fix.

**Cost.** A batch with such rotations is charged even if it is then rejected as malformed.
