# Stalled check streams held their results outside the budget

**Found by** a model-run code review.

**Cause.** A stream may have 16,384 unanswered checks. Each batch computed its results, and then waited for the stream's sender with them. The budget estimated that as 4 MiB per stream, but a result with 64 scopes takes over 1 KiB.

**A first fix failed.** It charged the results of each waiting batch, and ended a stream that exceeded the budget. That bounded the heap. But the backlog of a pause of 1 s on 64 healthy streams also exceeded it, with 10,000 goroutines, and two thirds of the checks were lost with their streams.

**Fix.** A batch computes its results only once it holds the sender's lock. Otherwise it waits in a list, without a goroutine, and is charged for its request. Results above 2 MiB, and those of checks that had to wait for their shard, are charged too. What does not fit is answered as unavailable, and the stream continues.

**Tests.** `TestStalledStreamHoldsTheResultsOfOneBatch`, `TestResultsBeyondTheBudgetAreRefusals` and `TestDelayedResultBeyondTheBudgetIsARefusal`.

| Streams that send four full batches and read nothing | Live heap before | After |
|---|---|---|
| 10 | 378 MB | 147 MB |
| 100 | 2,523 MB | 274 MB |

**Cost.** The batches of one stream no longer overlap while its connection is outside the event loop. Inside it, they never did.
With this change and the [fair queue](bug-single-check-waited-for-every-stream.md), the Go client's peak was 1.69 to 1.73 million checks/s, against 1.62 to 1.67 million before, in three alternating runs of 5 s on a 32-vCPU AMD EPYC virtual machine.
