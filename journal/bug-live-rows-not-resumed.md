# A store's failure ended a plan or approval

**Found by** a model-run review of the code.

**How it showed.** If a store failed while the vault compared revocations or rows with it, the plan or approval failed. It was reproduced
with a mock store only.

**Cause.** Only the opening of the stream was retried.

**Fix.** The stream is reopened on the new leader at the current row's name or ID, and skips the rows that were already read. The parts need
no common position, for the reason that streams of different kinds need none.

**Tests.** `TestLiveStreamContinuesAfterItsStoreFails`.

**Cost.** None.
