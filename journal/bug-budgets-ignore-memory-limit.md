# The memory budgets ignored the limit of the process

Found by `TestOneCallerCannotExhaustTheMemoryOfCalls`, whose gateway exceeded a cap of 2 GiB on a busy machine. The test was then [given `GOMEMLIMIT`](flaky-tests.md), which the product did not set.

`TestOneCallerCannotExceedTheMemoryCapOfAGateway` runs without it. The gateway starts under `ulimit -d`, and one credential leaves responses unread, requests incomplete and writes uncommitted.

| Cap | Result |
|---|---|
| 1.5 GiB | Out of memory in 3 of 3 runs |
| 2 GiB | No crash in 3 runs. Variants of the load mapped 1.6 to 1.97 GiB; repeating it added nothing. |

## Cause

The budgets are constants that total 1,664 MiB, the heap may grow to twice its live size, and nothing calls `debug.SetMemoryLimit`.

## Fix

`memory.FollowLimit` reads the limit every second, because a control group can be resized. It gives the collector three quarters of what the memory outside the Go runtime leaves, and at least half of the limit.
That memory is measured, not computed: the block cache is outside the heap only in a build with cgo, and the index is usually far below its limit.

The collector's limit alone bounds nothing, so all budgets shrink with what the index limit and the block cache leave. The scale is one value for the process, like the limit itself. A plain proportion would have refused the largest
JSON body for good on a 2 GiB node, so that budget has a floor of its own.

Two more amounts grew with the number of connections: their own buffers, and the 64 KiB that each may hold outside the budget, 6 GiB at `max_connections`. The limit now lowers `max_connections`, and many connections share 256 MiB of exempt bytes.

**Tests.** Both caps above now pass. `TestOneCallerCannotExhaustTheMemoryOfCalls` runs without `GOMEMLIMIT` again, and mapped 0.9 of its 2 GiB. `TestManyConnectionsShareTheExemptBytes`.

**Cost.** A gateway with under 8 GiB refuses a flood earlier. One with 2 GiB accepts 16,384 connections. A store's own queues and the waiting checks keep their fixed sizes.
