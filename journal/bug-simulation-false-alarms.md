# The simulation failed at random

**Found by** model-run tests: 7 of 7,500 seeds failed at 61c3ceb4. Any change of the code draws 40 new schedules, so about 4% of all changes failed. Five seeds were bugs of the product, in
[the bootstrap](bug-bootstrap-replica-from-a-contact.md) and in [the seal](bug-delayed-stop-announcement.md). The other two were faults of the sandbox. No checker was changed.

## Commit times were 3 s ahead

In seed 8006787, `admin_revocation` compared commit times that were 3.172 s ahead with true times. The proposed fix was to let the checker allow a clock's error for longer. But no clock was wrong at that time.

The machine had been frozen for 3.172 s, so its monotonic clock was behind by that much. The node saved the agreed time as an offset from that clock, and was killed. The sandbox gave each *process* a monotonic clock, so the next one
started with a clock that had jumped forward within one boot, which no real machine does. A process now inherits its machine's monotonic clock. With only that change, the seed has the same faults up to that restart,
the clocks never disagree, and it passes.

## A long run exceeded the allocation limit

Seed 8001524 ran for 57 s without a garbage collection. A higher limit would only move that boundary, and several runs share a machine's memory. The sandbox now collects once the heap has 90% of the limit, so only live data or a
runaway loop ends a run. With the threshold lowered to 25%, six of six seeds passed.
