# The memory budgets ignore the limit of the process

State: **open**. No fix was attempted.

Found by `TestOneCallerCannotExhaustTheMemoryOfCalls`, whose gateway exceeded a cap of 2 GiB on a busy machine. The test was then [given `GOMEMLIMIT`](flaky-tests.md), which the product does not set.

`TestOneCallerCannotExceedTheMemoryCapOfAGateway` runs without it. The gateway starts under `ulimit -d`, and one credential leaves responses unread, requests incomplete and writes uncommitted.

| Cap | Result |
|---|---|
| 1.5 GiB | Out of memory in 3 of 3 runs |
| 2 GiB | No crash in 3 runs. Variants of the load mapped 1.6 to 1.97 GiB; repeating it added nothing. |

## Cause

The budgets are constants that total 1,664 MiB, the heap may grow to twice its live size, and nothing calls `debug.SetMemoryLimit`.

## Planned fix

Derive the budgets and the collector's limit from `memory.ReadLimit`, less the index and the block cache. The collector's limit alone bounds nothing.
